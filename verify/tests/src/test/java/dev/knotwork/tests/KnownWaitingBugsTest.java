package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which calls wait too long or run again. They leave a worker unfit, so each has its own cluster. */
@Tag("heavy")
class KnownWaitingBugsTest {
    private static final Duration HANG = Duration.ofSeconds(15);

    @TempDir
    Path dir;

    @Test
    @KnownBug(value = "3.6", sometimes = true)
    void anEndlessItemAfterOneThatThrowsIsNeverReached() throws Exception {
        UserProgram program = program("""
                @Knot static int check(int i) { throw new IllegalArgumentException(); }

                @Knot static int total(String dir) {
                    mark(dir, "begun");
                    try {
                        return sum(Knotwork.map(upTo(2), i -> {
                            int size = i;
                            while (size != 0) size |= 1;
                            return check(size);
                        }));
                    } catch (IllegalArgumentException e) {
                        return -1;
                    }
                }

                public static void main(String[] args) { System.out.print(total(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "begun", 1);

            shows(() -> assertThat(run.process().waitFor(HANG)).as("ended").isTrue());
            assertThat(run.await().output()).isEqualTo("-1");
        }
    }

    @Test
    @KnownBug(value = "7.1", sometimes = true)
    void aLostCallsChildrenStartAgainWithinTenSeconds() throws Exception {
        UserProgram program = program("""
                @Knot static int held(String dir, int i) { mark(dir, "held"); work(300_000); return i; }

                @Knot static int small(String dir) { return sum(Knotwork.map(upTo(2), i -> held(dir, i))); }

                @Knot static int fresh(String dir, int i) { mark(dir, "fresh"); work(1000); return i; }

                @Knot static int large(String dir, int levels) {
                    return levels > 0 ? large(dir, levels - 1) : sum(Knotwork.map(upTo(120), i -> fresh(dir, i)));
                }

                public static void main(String[] args) throws IOException {
                    new Thread(() -> small(args[0])).start();
                    System.in.read();
                    large(args[0], 3);
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "held", 2);
            cluster.restart("--workers=2");
            release(run);
            awaitMarks(dir, "fresh", 8);
            long before = marks(dir, "held");

            cluster.kill("worker-1");

            shows(() -> await().atMost(Duration.ofSeconds(10)).until(() -> marks(dir, "held") >= before + 2));
        }
    }

    @Test
    @KnownBug(value = "7.6", sometimes = true)
    void aSlowCallThatManyWantUnderALockRunsOnce() throws Exception {
        UserProgram program = program("""
                @Cache static final Map<String, Integer> CURVES = new ConcurrentHashMap<>();

                @Knot static int curve(String dir) { mark(dir, "curve"); work(12_000); return 47; }

                @Knot static int value(String dir, int i) { work(20); return i + CURVES.computeIfAbsent(dir, Main::curve); }

                public static void main(String[] args) {
                    System.out.print(sum(Knotwork.map(upTo(600), i -> value(args[0], i))));
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2")) {
            assertThat(cluster.run(program, dir)).isEqualTo("207900");

            shows(() -> assertThat(marks(dir, "curve")).as("executions").isOne());
        }
    }

    @Test
    @KnownBug(value = "7.7", sometimes = true)
    void aCalleeReadsTheSynchronizedListThatItsCallerGoesThrough() throws Exception {
        UserProgram program = program("""
                static final List<Integer> SIZES = Collections.synchronizedList(new ArrayList<>(List.of(1, 2, 3)));

                @Knot static int scaled(int size) { return size * SIZES.size(); }

                @Knot static int total(String dir) {
                    mark(dir, "begun");
                    int[] total = {0};
                    SIZES.forEach(size -> total[0] += scaled(size));
                    return total[0];
                }

                public static void main(String[] args) { System.out.print(scaled(5) + " " + total(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "begun", 1);

            shows(() -> assertThat(run.process().waitFor(HANG)).as("ended").isTrue());
            assertThat(run.await().output()).isEqualTo("15 18");
        }
    }

    @Test
    @KnownBug(value = "7.8", sometimes = true)
    void aCancelBetweenLockAndUnlockDoesNotStopTheNextRun() throws Exception {
        UserProgram program = program("""
                static final Lock RATES = new ReentrantLock();

                @Knot static int rate(String dir) { mark(dir, "rate"); work(8000); return 7; }

                @Knot static int locked(String dir) {
                    mark(dir, "locking");
                    RATES.lock();
                    int rate = rate(dir);
                    RATES.unlock();
                    return rate;
                }

                public static void main(String[] args) { System.out.print(locked(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4")) {
            Command first = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "rate", 1);
            cancelAll(cluster);
            first.await();
            cluster.awaitStatus(status -> status.workers().stream().anyMatch(worker -> worker.liveCalls() == 0));

            Command next = cluster.knotwork("run", program.jar(), dir);
            await().atMost(Command.LIMIT)
                    .until(() -> marks(dir, "locking") > 1 || !next.process().isAlive());

            shows(() -> assertThat(next.process().waitFor(HANG)).as("ended").isTrue());
            assertThat(next.await().output()).isEqualTo("7");
        }
    }

    /** These are the steps after which a large cluster once crawled. On a small one it has not been seen. */
    @Test
    @KnownBug(value = "7.11", sometimes = true)
    void aClusterKeepsGoingAfterThreeBusyRunsAreCancelled() throws Exception {
        UserProgram program = program("""
                @Knot static int leaf(String salt, int group, int i) { work(1); return 1; }

                @Knot static int group(String salt, int group) { return sum(Knotwork.map(upTo(100), i -> leaf(salt, group, i))); }

                public static void main(String[] args) throws IOException {
                    group(args[1], -1);
                    mark(args[0], "ready");
                    System.in.read();
                    System.out.print(sum(Knotwork.map(upTo(Integer.parseInt(args[2])), group -> group(args[1], group))));
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2")) {
            for (int salt = 0; salt < 3; salt++) {
                release(cluster.knotwork("run", program.jar(), dir, salt, 20_000));
            }
            cluster.awaitStatus(status ->
                    status.runs().stream().filter(run -> run.accepted() > 1).count() == 3);
            cancelAll(cluster);
            Command next = cluster.knotwork("run", program.jar(), dir, "next", 10);
            release(next);
            cluster.awaitStatus(status -> !next.process().isAlive()
                    || status.runs().stream().anyMatch(run -> run.state() == Status.State.RUNNING));

            shows(() -> assertThat(next.process().waitFor(HANG.multipliedBy(2)))
                    .as("ended")
                    .isTrue());
            assertThat(next.await().output()).isEqualTo("1000");
        }
    }

    private static void cancelAll(TestCluster cluster) throws IOException {
        for (Status.Run run : cluster.status().runs()) {
            cluster.query(Status.Run.class, "cancel", run.id());
        }
    }
}
