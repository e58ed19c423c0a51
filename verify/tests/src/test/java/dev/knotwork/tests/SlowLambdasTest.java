package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A {@code map} that changes how it runs its lambdas does not wait for the calls that it has made so far. */
class SlowLambdasTest {
    @Test
    void laterCallsStartWhileTheFirstIsUnderWay(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4")) {
            String all = "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]";
            assertThat(cluster.run(UserProgram.named("SlowLambdas"), dir).lines())
                    .containsExactly(all, all, "first []");
        }
    }
}
