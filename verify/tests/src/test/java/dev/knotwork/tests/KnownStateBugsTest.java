package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.WrongAnswers.showsUnder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    @KnownBug("secret-variable-is-the-workers")
    void aProcessGetsTheCallersValueOfWhatSeemsASecret() throws Exception {
        UserProgram program = Snippets.program("""
        @Knot(acceptFirstAnswer = true) static long stressed() throws IOException {
            return new ProcessBuilder("env").start().inputReader().lines().filter(line -> line.endsWith("=stressed")).count();
        }
        public static void main(String[] args) throws IOException { System.out.print(stressed()); }
        """);
        cluster.restartWith("worker-1", Map.of("KEY_RATE", "base"));

        String printed = Command.start(
                        cluster.environment(), "env", "KEY_RATE=stressed", Jvm.commandNamed("run"), program.jar())
                .await()
                .out();

        shows(() -> assertThat(printed).isNotEqualTo("0"));
    }

    @ParameterizedTest
    @KnownBug("traits-of-the-worker")
    @CsvSource(delimiter = '|', textBlock = """
        boolean on = false; assert on = true; return on; | Main.class.getClassLoader().setDefaultAssertionStatus(true);
        return Thread.currentThread().isDaemon(); | ;
        """)
    void aFunctionSeesItsCallersThreadAndLoader(String body, String setUp) throws Exception {
        showsUnder(cluster, dir, Snippets.program("""
        static class Model { @Knot static boolean trait() { %s } }
        public static void main(String[] args) { %s System.out.print(Model.trait()); }
        """.formatted(body, setUp)));
    }
}
