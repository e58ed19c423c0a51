package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that is cancelled or refused leaves no lock held and no thread running, and harms no other run. */
class LeftoversTest {
    private static TestCluster cluster;
    private static UserProgram program;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        program = Snippets.program("""
                static final Lock RATES = new ReentrantLock();
                static final Object MARKET = new Object();
                static final Random SHARED = new Random(42);
                static int attempts;

                static long spin(String dir) {
                    mark(dir, "begun");
                    try {
                        for (long left = 1, steps = 0; ; left = left * 3 + 2, steps++) if (left == 0) return steps;
                    } finally {
                        mark(dir, "ended");
                    }
                }

                @Knot static int rate(String dir, boolean endless) { return endless ? (int) spin(dir) : 7; }

                @Knot static int locked(String dir, String kind, boolean endless) {
                    if (kind.equals("no-finally")) {
                        RATES.lock();
                        int rate = rate(dir, endless);
                        RATES.unlock();
                        return rate;
                    }
                    synchronized (MARKET) {
                        if (!endless) return 7;
                        mark(dir, "begun");
                        return new CompletableFuture<Integer>().join();
                    }
                }

                @Knot static long elsewhere(String dir) { return CompletableFuture.supplyAsync(() -> spin(dir)).join(); }

                @Knot static int counting(String dir, int start) { return attempts++; }

                static int draw(Random random) {
                    while (true) {
                        try { return random.nextInt(100); } catch (Throwable again) {}
                    }
                }

                @Knot static int retrying(String dir, String kind) {
                    Random own = new Random(42);
                    if (kind.equals("lambda")) return sum(Knotwork.map(upTo(2), i -> rate(dir, false) + draw(own)));
                    if (kind.equals("static")) return draw(SHARED);
                    if (kind.equals("thread")) {
                        CountDownLatch done = new CountDownLatch(1);
                        new Thread(() -> { attempts++; done.countDown(); }).start();
                        while (done.getCount() > 0) Thread.onSpinWait();
                        return 0;
                    }
                    for (int start = 0; ; start++) {
                        try { return counting(dir, start); } catch (RuntimeException again) {}
                    }
                }

                @Knot static int faulty(String dir, int i) {
                    mark(dir, "faulty");
                    return CompletableFuture.supplyAsync(() -> rate(dir, false)).join();
                }

                @Knot static int sound(String dir) { mark(dir, "sound"); work(3000); return 42; }

                public static void main(String[] args) throws IOException {
                    String dir = args[0];
                    switch (args[1]) {
                        case "locked" -> System.out.print(locked(dir, args[2], Boolean.parseBoolean(args[3])));
                        case "elsewhere" -> elsewhere(dir);
                        case "retrying" -> System.out.print(retrying(dir, args[2]));
                        case "sound" -> System.out.print(sound(dir));
                        default -> {
                            Thread.ofPlatform().daemon().start(() -> {
                                for (int i = 0; ; i++) {
                                    try { faulty(dir, i); } catch (RuntimeException expected) {}
                                }
                            });
                            System.in.read();
                        }
                    }
                }
                """);
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"no-finally", "waiting"})
    void aCancelledCallsLockDoesNotStopTheNextRun(String kind) throws Exception {
        cancelOnceBegun(cluster.knotwork("run", program.jar(), dir, "locked", kind, true));

        assertThat(cluster.run(program, dir, "locked", kind, false)).isEqualTo("7");
    }

    @Test
    void aCancelStopsWhatItsCallGaveToAnotherThread() throws Exception {
        cancelOnceBegun(cluster.knotwork("run", program.jar(), dir, "elsewhere"));

        awaitMarks(dir, "ended", 1);
        assertThat(marks(dir, "begun")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"callee, Main.attempts", "static, Main.SHARED", "thread, Main.attempts"})
    void aRefusalEndsABodyThatWouldGoOnForEver(String kind, String field) throws Exception {
        Command.Result result =
                cluster.knotwork("run", program.jar(), dir, "retrying", kind).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", field);
    }

    @Test
    void aLambdaThatCatchesItsStopRunsAgainInOrder() throws Exception {
        assertThat(cluster.run(program, dir, "retrying", "lambda")).isEqualTo("107");
    }

    @Test
    void anotherRunsStrayCallsLeaveASoundCallAlone() throws Exception {
        Command faulty = cluster.knotwork("run", program.jar(), dir, "faulty");
        try {
            awaitMarks(dir, "faulty", 1);

            assertThat(cluster.run(program, dir, "sound")).isEqualTo("42");
        } finally {
            release(faulty);
            faulty.await();
        }
    }

    private void cancelOnceBegun(Command run) throws IOException, InterruptedException {
        awaitMarks(dir, "begun", 1);
        for (Status.Run open : cluster.awaitStatus(
                        status -> status.runs().stream().anyMatch(each -> each.state() == Status.State.RUNNING))
                .runs()) {
            if (open.state() == Status.State.RUNNING) {
                cluster.query(Status.Run.class, "cancel", open.id());
            }
        }
        run.await();
    }
}
