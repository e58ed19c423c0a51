package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that its program does not wait for hides no failure. */
class UnawaitedCallsTest extends OnSharedCluster {
    @ParameterizedTest
    @CsvSource({"return, 1", "exit, 1", "join, 0"})
    void aRunFailsIfNobodyJoinsAForkThatAWorkersFaultCutShort(String ending, int status) throws Exception {
        UserProgram program = program("""
                @Knot static int fee(String dir) { save(dir + "/absent", "fee", 5); return 5; }
                public static void main(String[] args) {
                    int[] total = {100};
                    var fork = Knotwork.fork(() -> total[0] += fee(args[0]));
                    if (args[1].equals("exit")) System.exit(0);
                    if (args[1].equals("join")) try { fork.join(); } catch (UncheckedIOException e) { System.out.print("caught"); }
                }
                """);

        Command.Result result =
                cluster.knotwork("run", program.jar(), dir, ending).await();

        assertThat(result.status()).as(result.err()).isEqualTo(status);
        assertThat(result.out() + result.err()).contains(status == 0 ? "caught" : "never joined");
    }
}
