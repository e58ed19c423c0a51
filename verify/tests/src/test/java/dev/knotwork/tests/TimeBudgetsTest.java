package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call takes other times on a cluster, so what a deadline has cut short is not saved. */
class TimeBudgetsTest extends OnSharedCluster {
    private Command.Result solve(int steps, String inLoop) throws Exception {
        UserProgram program = program("""
                @Knot static int step(String dir, int x) { work(20); return x + 1; }
                static boolean isOver(long end) { return System.nanoTime() - end >= 0; }
                record Watch(long start) {
                    long nanos() { return System.nanoTime() - start; }
                    long millis() { return nanos() / 1_000_000; }
                }
                static class Limit { static boolean isOver(Watch watch, long millis) { return watch.millis() > millis; } }
                static long timedSkip(int[] skipped) { long began = System.nanoTime(); skipped[0] = 500; return System.nanoTime() - began; }
                static int logged(long began, int x) { System.err.println(System.nanoTime() - began); return x; }
                @Knot static int deeper(String dir, int n, long end) {
                    return n == 0 || isOver(end) ? 0 : step(dir + end, n) + deeper(dir, n - 1, end);
                }
                @Knot static int solve(String dir) {
                    long began = System.nanoTime(), millis = System.currentTimeMillis();
                    Watch watch = new Watch(began);
                    boolean warned = false;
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
                "if (Limit.isOver(watch, 1000)) break",
                "int[] skipped = {0}; if (watch.millis() > 500) System.err.println(timedSkip(skipped)); x += skipped[0]",
                "var text = new ByteArrayOutputStream(); var out = new PrintStream(text); if (watch.millis() > 500) out.print(1); x += 500 * text.size()",
                "if (System.nanoTime() - began > 500_000_000) { System.err.println(x); x = step(dir, x + 500); }",
                "if (!warned && watch.millis() > 500) { System.err.println(x); warned = true; } if (warned) x += 500",
                "if ((int) (System.currentTimeMillis() - millis) / 10 > 100) break",
                "if (java.time.Duration.ofNanos(System.nanoTime() - began).compareTo(java.time.Duration.ofSeconds(1)) > 0) break",
                "if (java.time.Duration.ofSeconds(1).minusNanos(watch.nanos()).isNegative()) break",
                "if (x == 0) return deeper(dir, 2000, System.nanoTime() + 1_000_000_000)",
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
                "if (Limit.isOver(watch, 1_000_000)) break",
                "step(dir + began, x); work(20); if (watch.millis() > 100) System.err.println(x)",
                "step(dir + began, x); work(20); if (!warned && watch.millis() > 300) { System.err.printf(\"%d\", x); warned = true; }",
                "step(dir + began, x); work(20); if (System.currentTimeMillis() > millis + 300) { System.err.println(x); millis++; }",
                "while (x < 29) { x = step(dir + began, x); work(20); if (watch.millis() > 300) System.err.println(x); }",
                "deeper(dir, 1, began + 1_000_000_000_000L)",
                "if (logged(began, x) > 28) return 30",
                "step(dir + Math.random(), x); if (isOver(began + 300_000_000)) System.err.println(x)",
                "if (System.nanoTime() - began > 100_000_000) { System.err.println(x); began = System.nanoTime(); }",
                "for (long end = System.nanoTime() + 1_000_000; !isOver(end); ) Thread.onSpinWait()"
            })
    void otherUsesOfTheClockAreLeftAlone(String use) throws Exception {
        assertThat(solve(30, use).output()).isEqualTo("30");
    }

    @Test
    @KnownBug("budget-tested-once")
    void aBudgetThatIsTestedOnlyOnceIsRefused() throws Exception {
        Command.Result result = solve(30, "if (x == 20 && isOver(began + 100_000_000)) return -1");

        shows(() -> assertThat(result.out()).isNotEqualTo("-1"));
    }

    @Test
    @KnownBug(value = "slow-warning-refused", sometimes = true)
    void aLoopMayWarnOfItsTimeThroughAHelper() throws Exception {
        Command.Result result =
                solve(60, "step(dir + began, x); work(20); if (isOver(began + 1_000_000_000)) logged(began, x)");

        shows(() -> assertThat(result.out()).isEqualTo("60"));
    }
}
