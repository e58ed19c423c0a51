package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which a lock is never given up. */
class KnownLockBugsTest {
    private static final Duration HANG = Duration.ofSeconds(15);

    @TempDir
    Path dir;

    @Test
    @KnownBug(value = "unreached-call-holds-lock", sometimes = true)
    void anEndlessCallThatJavaNeverReachesDoesNotKeepItsLock() throws Exception {
        UserProgram program = program("""
                static final Object SOLVER = new Object();

                @Knot static int value(String dir, int i) {
                    mark(dir, "begun");
                    if (i == 0) work(2000);
                    synchronized (SOLVER) {
                        if (i == 0) throw new IllegalArgumentException("bad input");
                        while (true) work(50);
                    }
                }

                public static void main(String[] args) {
                    try {
                        Knotwork.map(upTo(2), i -> value(args[0], i));
                    } catch (IllegalArgumentException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "begun", 1);

            shows(() -> assertThat(run.process().waitFor(HANG)).as("ended").isTrue());
            assertThat(run.await().output()).isEqualTo("bad input");
        }
    }

    @Test
    @Tag("heavy")
    @KnownBug(value = "started-threads-deadlock", sometimes = true)
    void threadsThatTwoCallsStartDoNotDeadlockWithEachOther() throws Exception {
        UserProgram program = program("""
                static final Object[] LOCKS = {new Object(), new Object()};

                @Knot static int value(String dir, int i) {
                    mark(dir, "begun");
                    return CompletableFuture.supplyAsync(() -> {
                        synchronized (LOCKS[i]) {
                            work(2000);
                            synchronized (LOCKS[1 - i]) { return 1; }
                        }
                    }, task -> new Thread(task).start()).join();
                }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(2), i -> value(args[0], i)))); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "begun", 1);

            shows(() -> assertThat(run.process().waitFor(HANG)).as("ended").isTrue());
            assertThat(run.await().output()).isEqualTo("2");
        }
    }

    @Test
    @Tag("heavy")
    @KnownBug(value = "string-deadlock-restarts-worker", sometimes = true)
    void aDeadlockOnStringsEndsWithoutARestart() throws Exception {
        UserProgram program = program("""
                @Knot static int value(int i) {
                    synchronized (i == 0 ? "left" : "right") {
                        work(2000);
                        synchronized (i == 0 ? "right" : "left") { return 1; }
                    }
                }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(2), i -> value(i)))); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar());

            shows(() -> cluster.assertEndsOnOneJvm(run, "worker-1"));
            assertThat(run.await().output()).isEqualTo("2");
        }
    }
}
