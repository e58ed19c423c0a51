package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One call spoils its copy of a program while another is in an initializer, which cannot be stopped. */
class SpoiledInitializerTest {
    @Test
    void anInitializerKeepsTheThreadsThatItWaitsFor() throws Exception {
        UserProgram program = UserProgram.ofSource("Main", """
                import dev.knotwork.*;
                import java.util.*;
                import java.util.concurrent.*;
                class Slow {
                    static final int VALUE;
                    static {
                        try (var pool = Executors.newSingleThreadExecutor()) {
                            VALUE = pool.submit(Main.work()).get();
                        } catch (Exception e) {
                            throw new IllegalStateException(e);
                        }
                    }
                }
                public class Main {
                    @Cache static final Map<Integer, Integer> KNOWN = new ConcurrentHashMap<>();
                    static Callable<Integer> work() { return () -> { Thread.sleep(6000); return 7; }; }
                    @Knot static int slow() { return Slow.VALUE; }
                    @Knot static int spoils() throws Exception { KNOWN.put(1, 1); Thread.sleep(1500); System.exit(1); return 0; }
                    public static void main(String[] args) throws Exception {
                        Thread other = Thread.ofPlatform().start(() -> { try { spoils(); } catch (Exception e) {} });
                        System.out.println(slow());
                        other.join();
                    }
                }
                """);

        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=512m")) {
            assertThat(cluster.run(program)).isEqualToIgnoringWhitespace("7");
        }
    }
}
