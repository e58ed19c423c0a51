package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that its program does not wait for neither hides a failure nor sees what the program does next. */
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

    @Test
    void aForkThrowsAtOnceIfItsCallWritesIntoAFolderThatOnlyMainHas() throws Exception {
        UserProgram program = program("""
                @Knot static int fee(String folder) { save(folder, "fee", 5); return 5; }
                public static void main(String[] args) throws IOException {
                    // Each process has its own folder of this name.
                    String folder = "/proc/self/task/" + ProcessHandle.current().pid() + "/root" + args[0];
                    int[] total = {100};
                    Knotwork.fork(() -> total[0] += fee(folder));
                    System.out.print(total[0]);
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar(), dir).await();
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "your process and the worker");
    }

    @Test
    void aSubmittedCallIsNotRepeatedForAFileThatWasMadeAfterIt() throws Exception {
        UserProgram program = program("""
                @Knot static boolean isDone(String dir) {
                    boolean done = new File(dir, "done").exists();
                    mark(dir, "asked");
                    while (!new File(dir, "go").exists()) work(20);
                    return done;
                }
                public static void main(String[] args) {
                    String dir = args[0];
                    try (Cluster cluster = Cluster.connect()) {
                        var answer = cluster.submit(() -> isDone(dir));
                        do work(50); while (!new File(dir, "asked").exists());
                        mark(dir, "done");
                        mark(dir, "go");
                        System.out.print(answer.join());
                    }
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar(), dir).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "was made after");
    }
}
