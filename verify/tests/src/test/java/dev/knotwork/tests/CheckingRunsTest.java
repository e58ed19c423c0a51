package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** The checks that run a body again must leave a sound program alone. */
class CheckingRunsTest extends OnSharedCluster {
    private Command.Result run(String body) throws Exception {
        UserProgram program = program("""
                enum Side { BUY, SELL }
                static int sides() { return sum(List.copyOf(new HashMap<>(Map.of(Side.BUY, 1, Side.SELL, 2)).values())); }
                @Knot static int row(String dir, int i) throws IOException {
                    Files.writeString(Path.of(dir, "report"), " " + i, StandardOpenOption.APPEND);
                    return i;
                }
                @Knot static int step(long salt, int x) { work(100); return x + 1; }
                static boolean converged(int x, long began) {
                    if (System.nanoTime() - began > 1e12) System.err.println("slow");
                    return x > 3;
                }
                @Knot static int report(String dir) throws IOException { %s return 0; }
                public static void main(String[] args) throws IOException { System.out.print(report(args[0])); }
                """.formatted(body));
        return cluster.knotwork("run", program.jar(), dir).await();
    }

    @Test
    void aReportKeepsItsCalleesRows() throws Exception {
        assertThat(run("save(dir, \"report\", sides()); row(dir, 1); row(dir, 2);")
                        .output())
                .isEqualTo("0");

        assertThat(Files.readString(dir.resolve("report"))).isEqualTo("3 1 2");
    }

    @Test
    @KnownBug("synced-append-refused")
    void anAppendMayBeSynced() throws Exception {
        Command.Result result = run(
                "try (var out = new FileOutputStream(dir + \"/report\", true)) { out.write(sides()); out.getFD().sync(); }");

        shows(() -> assertThat(result.out()).isEqualTo("0"));
    }

    @Test
    @KnownBug(value = "progress-line-taken-for-budget", sometimes = true)
    void aTestOfConvergenceMayWarnOfTheTime() throws Exception {
        Command.Result result = run(
                "long began = System.nanoTime(); for (int x = 0; ; x = step(began, x)) { boolean done = converged(x, began); if (done) break; }");

        shows(() -> assertThat(result.out()).isEqualTo("0"));
    }
}
