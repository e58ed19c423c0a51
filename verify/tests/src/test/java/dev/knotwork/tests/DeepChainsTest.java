package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chains of plain calls that together would fill a worker's heap take turns. */
class DeepChainsTest {
    private static TestCluster cluster;
    private static UserProgram chains;

    @BeforeAll
    static void start() throws IOException {
        chains = UserProgram.named("Chains");
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=256m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void soundOnesRunEachCallOnce() throws Exception {
        long before = executions();

        assertThat(cluster.run(chains, "sound")).isEqualTo(chains.plainOutput("sound"));
        assertThat(executions() - before).isEqualTo(1 + 400 * 201);
    }

    @ParameterizedTest
    @ValueSource(strings = {"mapped", "forked"})
    void endlessOnesReachTheDepthLimitOnOneJvm(String shape) throws Exception {
        assertThat(cluster.run(chains, shape)).contains("the depth limit is");
        assertThat(Path.of(cluster.node("worker-1").log())).content().doesNotContain("another is starting");
    }

    private static long executions() throws IOException {
        return cluster.status().workers().getFirst().executions();
    }
}
