package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Old versions of a program leave a worker's memory. */
class UnloadingTest {
    /** The JDK caches a reference to a public method for good, if it takes the class's loader for the system's. */
    private static final String SOURCE = """
            import dev.knotwork.Knot;
            import java.util.stream.LongStream;

            public class Version {
                static final long[] TABLE = new long[6_000_000];

                public static long at(long index) {
                    return TABLE[(int) index] + %d;
                }

                @Knot
                static long sum() {
                    return LongStream.range(0, 3).map(Version::at).sum();
                }

                public static void main(String[] args) {
                    System.out.println(sum());
                }
            }
            """;

    @Test
    void versionsThatTogetherExceedTheHeapRunOnOneJvm() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=1", "--worker-heap=384m")) {
            for (int version = 0; version < 12; version++) {
                assertThat(cluster.run(UserProgram.ofSource("Version", SOURCE.formatted(version))))
                        .isEqualTo(3 * version + "\n");
            }

            assertThat(cluster.status().workers().getFirst().executions()).isEqualTo(12);
            assertThat(Path.of(cluster.node("worker-1").log())).content().doesNotContain("another is starting");
        }
    }
}
