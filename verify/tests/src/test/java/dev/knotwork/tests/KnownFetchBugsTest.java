package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which a process needs memory for content that its program never reads. */
class KnownFetchBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("first-answer-fetches-whole-ref")
    void aRefGoesToAFirstAnswerUnread() throws Exception {
        String printed = cluster.run(program("""
                record Samples(double[] all) { static { System.out.print("decoded "); } }

                @Knot static Ref<Samples> simulate() { return Ref.of(new Samples(new double[1 << 16])); }
                @Knot static int ordinary(Ref<Samples> samples) { return samples.get().all().length; }
                @Knot(acceptFirstAnswer = true) static int first(Ref<Samples> samples, int size) { return size; }

                public static void main(String[] args) {
                    Ref<Samples> samples = simulate();
                    int size = ordinary(samples);
                    System.out.print(size + " ");
                    System.out.print(first(samples, size));
                }
                """));

        assertThat(printed).endsWith("65536");
        shows(() -> assertThat(printed).isEqualTo("65536 65536"));
    }
}
