package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A program that ends on one thread ends here, whatever locks it takes. */
class LocksTest {
    private static TestCluster cluster;
    private static UserProgram program;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        program = Snippets.program("""
                static final Object[] MONITORS = {new Object(), new Object()};
                static final Lock[] LOCKS = {new ReentrantLock(), new ReentrantLock()};
                static final Semaphore PERMITS = new Semaphore(2);
                static final Lock LEFT = new ReentrantLock();
                static final List<Integer> SIZES = Collections.synchronizedList(new ArrayList<>(List.of(1, 2, 3)));

                @Knot static int slow(String dir, int i) { work(1000); return i; }

                static int nested(String dir, int i) {
                    synchronized (MONITORS[i % 2]) {
                        int value = slow(dir, i);
                        synchronized (MONITORS[1 - i % 2]) { return value; }
                    }
                }

                @Knot static int monitors(String dir, int i) { return nested(dir, i); }

                @Knot static int locks(String dir, int i) {
                    LOCKS[i % 2].lock();
                    try {
                        int value = slow(dir, i);
                        LOCKS[1 - i % 2].lock();
                        LOCKS[1 - i % 2].unlock();
                        return value;
                    } finally {
                        LOCKS[i % 2].unlock();
                    }
                }

                static final Lock[] TRIED = {new ReentrantLock(), new ReentrantLock()};

                @Knot static int tries(String dir, int i) {
                    while (!TRIED[i % 2].tryLock()) {}
                    try {
                        int value = slow(dir, i);
                        while (!TRIED[1 - i % 2].tryLock()) {}
                        TRIED[1 - i % 2].unlock();
                        return value;
                    } finally {
                        TRIED[i % 2].unlock();
                    }
                }

                @Knot static int permits(String dir, int i, int levels) {
                    PERMITS.acquireUninterruptibly();
                    try {
                        return levels == 0 ? i : slow(dir, 0) + permits(dir, i, levels - 1);
                    } finally {
                        PERMITS.release();
                    }
                }

                @Knot static int left(String dir, int i) { LEFT.lock(); return i; }

                @Knot static int scaled(String dir, int size) { return size * SIZES.size(); }

                @Knot static int between(String dir, int size) { return scaled(dir, size); }

                @Knot static int forEach(String dir) {
                    int[] total = {0};
                    SIZES.forEach(size -> total[0] += between(dir, size));
                    return total[0];
                }

                static int mapInForEach(String dir) {
                    List<Integer> own = Collections.synchronizedList(new ArrayList<>(List.of(1)));
                    int[] total = {0};
                    own.forEach(size -> total[0] += sum(Knotwork.map(upTo(4), i -> slow(dir, i) * own.size())));
                    return total[0];
                }

                @Knot static int items(String dir, String kind) { return lambdas(dir, kind); }

                static int lambdas(String dir, String kind) {
                    return kind.equals("jdk") ? mapInForEach(dir) : sum(Knotwork.map(upTo(4), i -> nested(dir, i)));
                }

                @Knot static int curve(String dir) { mark(dir, "curve"); work(7000); return 5; }

                @Knot static int hot(String dir, int i) { synchronized (SHARDS[i % 2]) { return curve(dir); } }

                static final Object[] SHARDS = {new Object(), new Object()};

                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(switch (args[1]) {
                        case "monitors" -> sum(Knotwork.map(upTo(4), i -> monitors(dir, i)));
                        case "locks" -> sum(Knotwork.map(upTo(4), i -> locks(dir, i)));
                        case "tries" -> sum(Knotwork.map(upTo(4), i -> tries(dir, i)));
                        case "permits" -> sum(Knotwork.map(upTo(6), i -> permits(dir, i, 1)));
                        case "left" -> sum(Knotwork.map(upTo(4), i -> left(dir, i)));
                        case "for-each" -> forEach(dir);
                        case "items" -> items(dir, args[2]);
                        case "main" -> lambdas(dir, args[2]);
                        default -> sum(Knotwork.map(upTo(20), i -> hot(dir, i)));
                    });
                }
                """);
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aSlowCallThatManyWantUnderLocksRunsOnce() throws Exception {
        assertThat(cluster.run(program, dir, "hot")).isEqualTo("100");

        assertThat(marks(dir, "curve")).as("executions").isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "monitors, -, 6",
        "locks, -, 6",
        "tries, -, 6",
        "permits, -, 15",
        "left, -, 6",
        "for-each, -, 18",
        "items, own, 6",
        "items, jdk, 6",
        "main, own, 6",
        "main, jdk, 6"
    })
    void locksThatOneThreadCouldTakeGiveItsAnswer(String kind, String whose, String answer) throws Exception {
        assertThat(cluster.run(program, dir, kind, whose)).isEqualTo(answer);
    }
}
