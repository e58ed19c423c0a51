package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Class initializers that one thread can run, but that deadlock when two threads start at opposite ends. */
class InitializerDeadlockTest {
    private static final String CYCLE = """
            static class A { static final int S = meet(), V = B.S + 1; }
            static class B { static final int S = meet(), V = A.S + 2; }
            static int use(int i) { return i == 0 ? A.V : B.V; }
            """;

    private static final String SUBCLASS = """
            static class A { static final int S = meet() + pause(); static final A ONE = new B(); }
            static int pause() { java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000); return 0; }
            static class B extends A {}
            static int use(int i) { return i == 0 ? A.S : meet() + (new B() == A.ONE ? 1 : 2); }
            """;

    private static final String REFLECTION = """
            static class A { static final int S = meet(), V = load("Main$B"); }
            static class B { static final int S = meet(), V = load("Main$A"); }
            static int load(String name) {
                try { return Class.forName(name).getName().length(); } catch (ClassNotFoundException e) { return -1; }
            }
            static int use(int i) { return i == 0 ? A.V : B.V; }
            """;

    private static final String LOCK = """
            static class A { static final int S = meet(), V = locked(); }
            static synchronized int locked() { return 5; }
            static synchronized int holding() { return meet() + A.V; }
            static int use(int i) { return i == 0 ? A.V : holding(); }
            """;

    /** The classes in the cycle count on an initializer that ended before theirs began. */
    private static final String PREPARED = """
            @Cache static final ConcurrentMap<String, Integer> REGISTRY = new ConcurrentHashMap<>();
            static class Setup { static { REGISTRY.put("rate", 7); } static void run() {} }
            static class A { static final int S = meet() + REGISTRY.getOrDefault("rate", 0), V = B.S + 1; }
            static class B { static final int S = meet() + REGISTRY.getOrDefault("rate", 0), V = A.S + 2; }
            static int use(int i) { Setup.run(); return i == 0 ? A.V : B.V; }
            """;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=512m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {PREPARED, SUBCLASS, REFLECTION, LOCK})
    void callsGiveWhatPlainJavaGives(String classes) throws Exception {
        UserProgram program = programOf(classes, "Knotwork.map(List.of(0, 1), i -> remote(i))");

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void theLambdasOfMainStartClassesInTheirTurn() throws Exception {
        UserProgram program = programOf(CYCLE, "Knotwork.map(List.of(0, 1), i -> use(i) + id(i) + id(2))");

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    /** An item cannot be stopped while its result is decoded, so this is how two of them still meet. */
    @Test
    void resultsThatDeadlockInMainEndTheRunWithAdviceThatWorks() throws Exception {
        UserProgram program = programOf("""
                record A(int i) { static final int S = meet(), V = B.S + 1; }
                record B(int i) { static final int S = meet(), V = A.S + 2; }
                @Knot static int both() { return A.V; }
                @Knot static Object make(int i) { return i == 0 ? new A(i) : new B(i); }
                static int use(int i) { return EDITION.length(); }
                """, "both() + \"\" + Knotwork.map(List.of(0, 1), i -> make(i).toString())");

        Command.Result first = cluster.knotwork("run", program.jar()).await();

        assertThat(first.err()).contains("Main$A, Main$B are deadlocked in the lambdas of main. Run the program again");
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    /**
     * Each thread waits in {@code meet} for the other, which makes the deadlock certain. One that is alone goes on after a
     * while. The program is new each time, since the machine's cache remembers its classes.
     */
    private static UserProgram programOf(String classes, String expression) throws IOException {
        return UserProgram.ofSource("Main", """
                import dev.knotwork.*;
                import java.util.List;
                import java.util.concurrent.*;
                public class Main {
                    static final String EDITION = "%s";
                    @Cache static final CountDownLatch BOTH = new CountDownLatch(2);
                    static int meet() {
                        BOTH.countDown();
                        for (int i = 0; i < 200 && BOTH.getCount() > 0; i++) {
                            java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
                        }
                        return 10;
                    }
                    %s
                    @Knot static int remote(int i) { return use(i) + EDITION.length(); }
                    @Knot static int id(int i) { return i; }
                    public static void main(String[] args) { System.out.println(%s); }
                }
                """.formatted(UUID.randomUUID(), classes, expression));
    }
}
