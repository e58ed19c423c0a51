package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An interrupt of a thread of {@code main} ends no call that could not notice it in plain Java. */
class InterruptsTest extends OnSharedCluster {
    private static final String INTERRUPTING =
            "Thread main = Thread.currentThread(); Thread.ofPlatform().daemon().start(() -> {"
                    + " while (!Arrays.toString(main.getStackTrace()).contains(\"MainWait.until\")) work(1); main.interrupt(); });";

    private Command.Result run(String before, String value) throws Exception {
        UserProgram program = program("""
                @Knot static int square(String salt, int n) { return n * n; }
                @Knot static int busy(String salt, int n) {
                    for (long began = Probe.nanoTime(); Probe.nanoTime() - began < 1_000_000_000; ) Thread.onSpinWait();
                    return n * n;
                }
                @Knot static int sleeps() { work(1); return 9; }
                @Knot static int asks() { return Thread.currentThread().isInterrupted() ? 0 : 9; }
                public static void main(String[] args) {
                    String salt = args[0];
                    %s
                    int value = %s;
                    System.out.print(value + " " + Thread.interrupted());
                }
                """.formatted(before, value));
        return cluster.knotwork("run", program.jar(), dir).await();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "square(salt, 3)",
                "sum(Knotwork.map(List.of(1, 2, 2), n -> square(salt, n)))",
                "sum(Knotwork.map(List.of(1, 2, 2), n -> Thread.currentThread().isInterrupted() ? square(salt, n) : 0))",
                "Knotwork.fork(() -> square(salt, 3)).join()"
            })
    void anInterruptedThreadGetsItsAnswerAndKeepsItsFlag(String value) throws Exception {
        assertThat(run("Thread.currentThread().interrupt();", value).output()).isEqualTo("9 true");
    }

    @Test
    void anEarlierForkIsJoined() throws Exception {
        String before = "var fork = Knotwork.fork(() -> busy(salt, 3)); Thread.currentThread().interrupt();";

        assertThat(run(before, "fork.join()").output()).isEqualTo("9 true");
    }

    @Test
    void aCallOutlastsAnInterrupt() throws Exception {
        assertThat(run(INTERRUPTING, "busy(salt, 3)").output()).startsWith("9 ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sleeps()", "asks()"})
    void aFunctionThatWouldHaveNoticedFails(String value) throws Exception {
        Command.Result result = run("Thread.currentThread().interrupt();", value);

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("Interrupted while waiting");
    }

    @Test
    @KnownBug(value = "interrupt-ends-map", sometimes = true)
    void aMapOutlastsAnInterrupt() throws Exception {
        Command.Result result = run(INTERRUPTING, "sum(Knotwork.map(List.of(0, 3), n -> busy(salt, n)))");

        shows(() -> assertThat(result.out()).startsWith("9 "));
    }
}
