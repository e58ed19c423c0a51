package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Endless calls that plain Java never reaches do not keep those that it does from a slot. */
@Tag("heavy")
class UnreachedCallsTest {
    /** The later items queue at the lock first, and each that passes it keeps a slot, asleep or in a loop. */
    @Test
    void aDueCallGetsPastEndlessOnesThatAreAheadOfItAtALock() throws Exception {
        UserProgram program = program("""
                static final Lock GATE = new ReentrantLock(true);

                @Knot static long value(int i, boolean asleep) {
                    if (i == 0) work(1000);
                    GATE.lock();
                    try {
                        work(100);
                    } finally {
                        GATE.unlock();
                    }
                    if (i == 0) throw new IllegalArgumentException("bad input");
                    for (long x = 1; ; x = 31 * x + i) if (asleep) work(50);
                }

                @Knot static List<Long> values() { return Knotwork.map(upTo(12), i -> value(i, false)); }

                public static void main(String[] args) {
                    try {
                        if (args[0].equals("main")) Knotwork.map(upTo(12), i -> value(i, true));
                        else values();
                    } catch (IllegalArgumentException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """);
        for (String caller : new String[] {"main", "function"}) {
            try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
                assertThat(cluster.knotwork("run", program.jar(), caller)
                                .await()
                                .output())
                        .isEqualTo("bad input");
            }
        }
    }

    /** After a crash, a worker runs the function in a child process for a while. */
    @Test
    void aDueCallGetsASlotInAChildProcessToo(@TempDir Path dir) throws Exception {
        UserProgram program = program("""
                @Knot static int step(int i) { work(i == 0 ? 5000 : 0); return i; }

                @Knot static int value(String dir, int i) {
                    if (step(i) == 0) throw new IllegalArgumentException("bad input");
                    mark(dir, "endless");
                    while (true) work(50);
                }

                @Knot static List<Integer> values(String dir) { return Knotwork.map(upTo(8), i -> value(dir, i)); }

                public static void main(String[] args) {
                    try {
                        values(args[0]);
                    } catch (IllegalArgumentException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            await().atMost(Command.LIMIT)
                    .until(() -> marks(dir, "endless") > 0 || !run.process().isAlive());
            long worker = cluster.node("worker-1").process().orElseThrow().pid();
            Command.start(Map.of(), "kill", "-SEGV", worker).await().output();

            assertThat(run.await().output()).isEqualTo("bad input");
        }
    }

    @Test
    void endlessCallsLeaveASlotForThoseThatJavaReaches(@TempDir Path dir) throws Exception {
        UserProgram program = program("""
                @Knot static int value(String dir, int i) {
                    mark(dir, "begun");
                    work(100);
                    if (i == 5) throw new IllegalArgumentException("bad input");
                    while (i > 5) work(50);
                    return i;
                }

                public static void main(String[] args) {
                    try {
                        Knotwork.map(upTo(24), i -> value(args[0], i));
                    } catch (IllegalArgumentException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4")) {
            assertThat(cluster.knotwork("run", program.jar(), dir).await().output())
                    .isEqualTo("bad input");
        }
    }
}
