package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call takes other times on a cluster, so what a deadline has cut short is not saved. */
class TimeBudgetsTest extends OnSharedCluster {
    private Command.Result solve(int steps, String inLoop) throws Exception {
        UserProgram program = program("""
                @Knot static int step(String dir, int x) { work(20); return x + 1; }
                static boolean isOver(long end) { return System.nanoTime() - end >= 0; }
                @Knot static int solve(String dir) {
                    long began = System.nanoTime(), millis = System.currentTimeMillis();
                    int x = 0;
                    while (x < %d) { %s; x = step(dir, x); }
                    return x;
                }
                public static void main(String[] args) { System.out.print(solve(args[0])); }
                """.formatted(steps, inLoop));
        return cluster.knotwork("run", program.jar(), dir).await();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (isOver(began + 1_000_000_000)) break",
                "if (System.currentTimeMillis() > millis + 1000) return -1",
                "if ((System.nanoTime() - began) / 1e9 > 1) throw new IllegalStateException()",
                "if (TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began) >= 1) break"
            })
    void aLoopOfCallsThatRunsOutOfTimeIsRefused(String test) throws Exception {
        Command.Result result = solve(2000, test);

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "time budget");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (isOver(began + 1_000_000_000_000L)) break",
                "step(dir + Math.random(), x); if (isOver(began + 300_000_000)) System.err.println(x)",
                "if (System.nanoTime() - began > 100_000_000) { System.err.println(x); began = System.nanoTime(); }",
                "for (long end = System.nanoTime() + 1_000_000; !isOver(end); ) Thread.onSpinWait()"
            })
    void otherUsesOfTheClockAreLeftAlone(String use) throws Exception {
        assertThat(solve(30, use).output()).isEqualTo("30");
    }
}
