package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.signals;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a time limit nor a program's housekeeping changes what comes of calls that meet at a lock. */
class TimedLocksTest extends OnSharedCluster {
    private static final String SLEEPER = "Thread.ofPlatform().daemon().start(new Chore());";

    private static final String LOCKS = """
            static final Semaphore ONE = new Semaphore(1);
            static final Semaphore TWO = new Semaphore(2);
            static final StampedLock STAMPED = new StampedLock();
            static final Lock[] PAIR = {new ReentrantLock(), new ReentrantLock()};
            static final ReadWriteLock[] TABLES = {new ReentrantReadWriteLock(), new ReentrantReadWriteLock()};

            static void awaitBoth(String dir, String name, int i) {
                signals.Signals.give(dir + "/" + name + i);
                while (!signals.Signals.isGiven(dir + "/" + name + (1 - i))) work(20);
            }

            public static void main(String[] args) {
                System.out.print(Knotwork.map(upTo(2), i -> {
                    try { return value(args[0], i); } catch (Exception e) { throw new IllegalStateException(e); }
                }));
            }
            """;

    /** The first call holds the lock until the second has begun to try, and a while longer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ONE.acquire()       | ONE.release()             | ONE.tryAcquire(1, TimeUnit.MILLISECONDS)            | ONE.release()
            TWO.acquire()       | TWO.release()             | TWO.tryAcquire(2, 1, TimeUnit.MILLISECONDS)         | TWO.release(2)
            STAMPED.readLock()  | STAMPED.tryUnlockRead()   | STAMPED.tryWriteLock(1, TimeUnit.MILLISECONDS) != 0 | STAMPED.tryUnlockWrite()
            STAMPED.writeLock() | STAMPED.tryUnlockWrite()  | STAMPED.tryReadLock(1, TimeUnit.MILLISECONDS) != 0  | STAMPED.tryUnlockRead()
            """)
    void aTimedTryGetsWhatOnlyAnotherCallHolds(String take, String give, String attempt, String undo) throws Exception {
        UserProgram program = program(signals(), LOCKS + """
                @Knot static boolean value(String dir, int i) throws Exception {
                    if (i == 0) {
                        %s;
                        try { awaitBoth(dir, "met", i); work(1500); return true; } finally { %s; }
                    }
                    awaitBoth(dir, "met", i);
                    if (!(%s)) return false;
                    %s;
                    return true;
                }
                """.formatted(take, give, attempt, undo));

        assertThat(cluster.run(program, dir)).isEqualTo("[true, true]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"task.run()", "new Thread(task).start()"})
    void aTimedTryOfItsOwnSemaphoreIsStillAFaultIfItRunsOut(String start) throws Exception {
        UserProgram program = program(signals(), LOCKS + """
                @Knot static boolean value(String dir, int i) throws Exception {
                    FutureTask<Boolean> task = new FutureTask<>(() -> new Semaphore(0).tryAcquire(1, TimeUnit.MILLISECONDS));
                    %s;
                    return task.get();
                }
                """.formatted(start));

        assertThat(cluster.knotwork("run", program.jar(), dir).await().err()).contains("a wait that timed out");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PAIR[i].lock() | PAIR[i].unlock() | PAIR[1 - i].tryLock(1, TimeUnit.HOURS) | PAIR[1 - i].unlock()
            TWO.acquire()  | TWO.release()    | TWO.tryAcquire(1, TimeUnit.HOURS)      | TWO.release()
            """)
    void aDeadlockOfLongTriesEnds(String take, String give, String attempt, String undo) throws Exception {
        UserProgram program = program(signals(), deadlock("", take, give, "if (!" + attempt + ") return -1; " + undo));

        assertThat(cluster.run(program, dir)).isEqualTo("[0, 1]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TWO.acquire()               | TWO.release()                 | TWO.acquire(); TWO.release()
            TABLES[i].readLock().lock() | TABLES[i].readLock().unlock() | TABLES[1 - i].writeLock().lock(); TABLES[1 - i].writeLock().unlock()
            """)
    void aSleepingThreadDoesNotHideADeadlockOnLocks(String take, String give, String want) throws Exception {
        UserProgram program = program(signals(), deadlock(SLEEPER, take, give, want));

        assertThat(cluster.run(program, dir)).isEqualTo("[0, 1]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rate.get(1, TimeUnit.HOURS)",
                "synchronized (rate) { while (!rate.isDone()) rate.wait(3_600_000); }"
            })
    void aDeadlockThroughALongWaitForACacheEntryEnds(String wait) throws Exception {
        UserProgram program = program(signals(), deadlockInCache("", wait));

        assertThat(cluster.run(program, dir)).isEqualTo("[0, 1]");
    }

    @Test
    void idleTimersDoNotHideADeadlockInACache() throws Exception {
        UserProgram program = program(signals(), deadlockInCache("""
                new Timer(true).schedule(new Chore(), 3_600_000);
                Executors.newScheduledThreadPool(1).scheduleAtFixedRate(() -> {}, 1, 1, TimeUnit.SECONDS);
                """, "rate.get()"));

        assertThat(cluster.run(program, dir)).isEqualTo("[0, 1]");
    }

    @Test
    @KnownBug(value = "sleeper-hides-cache-deadlock", sometimes = true)
    void aSleepingThreadDoesNotHideADeadlockInACache() throws Exception {
        UserProgram program = program(signals(), deadlockInCache(SLEEPER, "rate.get()"));
        try (TestCluster own = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4")) {
            Command run = own.knotwork("run", program.jar(), dir);

            shows(() -> assertThat(run.process().waitFor(Duration.ofSeconds(20)))
                    .as("ended")
                    .isTrue());
            assertThat(run.await().out()).isEqualTo("[0, 1]");
        }
    }

    /** Each of two calls holds something until both do, and then wants what the other has. */
    private static String deadlock(String chores, String take, String give, String want) {
        return LOCKS + housekeeping(chores) + """
                @Knot static int value(String dir, int i) throws Exception {
                    Housekeeping.start();
                    %s;
                    try {
                        awaitBoth(dir, "held", i);
                        %s;
                        return i;
                    } finally {
                        %s;
                    }
                }
                """.formatted(take, want, give);
    }

    /** The first call holds a lock and waits for an entry, which the second needs that lock to fill. */
    private static String deadlockInCache(String chores, String wait) {
        return LOCKS + housekeeping(chores) + """
                @Cache static final Map<String, CompletableFuture<Integer>> RATES = new ConcurrentHashMap<>();

                static void load(String dir) throws Exception {
                    CompletableFuture<Integer> own = new CompletableFuture<>();
                    CompletableFuture<Integer> rate = RATES.putIfAbsent(dir, own);
                    if (rate != null) {
                        %s;
                        return;
                    }
                    awaitBoth(dir, "held", 1);
                    PAIR[0].lock();
                    PAIR[0].unlock();
                    own.complete(1);
                    synchronized (own) { own.notifyAll(); }
                }

                @Knot static int value(String dir, int i) throws Exception {
                    Housekeeping.start();
                    PAIR[i].lock();
                    try {
                        if (i == 0) awaitBoth(dir, "held", 0);
                        load(dir);
                        return i;
                    } finally {
                        PAIR[i].unlock();
                    }
                }
                """.formatted(wait);
    }

    private static String housekeeping(String chores) {
        return """
                static class Chore extends TimerTask {
                    public void run() { try { Thread.sleep(3_600_000); } catch (InterruptedException e) {} }
                }

                static class Housekeeping {
                    static { %s }
                    static void start() {}
                }
                """.formatted(chores);
    }
}
