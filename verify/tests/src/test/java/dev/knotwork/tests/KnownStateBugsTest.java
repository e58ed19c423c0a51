package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import org.junit.jupiter.api.Test;

/** State of the caller's process that nothing sees in time. */
class KnownStateBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("changed-ref-told-late")
    void aClientReadsNoChangeToOneRefFromALikeOne() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static Ref<int[]> shifts(int desk) { return Ref.of(new int[1]); }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        List<Ref<int[]>> both = cluster.call(() -> List.of(shifts(1), shifts(2)));
                        both.getFirst().get()[0] += 5;
                        System.out.print(both.getLast().get()[0]);
                    }
                }
                """);

        String printed = Snippets.clientAlone(cluster, program).await().out();

        shows(() -> assertThat(printed).isNotEqualTo("5"));
    }

    @Test
    @KnownBug("unnamed-variable-is-the-workers")
    void aProcessThatReadsAVariableByItselfGetsTheCallersOrIsRefused() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static long stressed() throws IOException {
                    return new ProcessBuilder("env").start().inputReader().lines().filter(line -> line.endsWith("=stressed")).count();
                }
                public static void main(String[] args) throws IOException { System.out.print(stressed()); }
                """);

        String printed = Command.start(
                        cluster.environment(), "env", "MARKET=stressed", Jvm.commandNamed("run"), program.jar())
                .await()
                .out();

        shows(() -> assertThat(printed).isNotEqualTo("0"));
    }
}
