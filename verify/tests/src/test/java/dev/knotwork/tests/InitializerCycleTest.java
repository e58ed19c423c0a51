package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Classes whose initializers use each other work on one thread, so they must not hang a worker. */
class InitializerCycleTest {
    static final class First {
        static final int OWN = Functions.slowly(1);
        static final int OTHER = Second.OWN;
    }

    static final class Second {
        static final int OWN = Functions.slowly(2);
        static final int OTHER = First.OWN;
    }

    static final class Functions {
        /** Gives the other initializer time to begin. The answers are the same if it does not. */
        static int slowly(int value) {
            try {
                Thread.sleep(1000);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return value;
        }

        @Knot
        static int other(boolean first) {
            return first ? First.OTHER : Second.OTHER;
        }
    }

    @Test
    void callsThatEachBeginOneGetTheirAnswers() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2");
                Cluster client = Cluster.connect(
                        cluster.local().address(), cluster.local().credentials().path())) {
            assertThat(client.map(List.of(true, false), first -> Functions.other(first)))
                    .containsExactly(2, 1);
        }
    }
}
