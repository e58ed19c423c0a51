package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Cache;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls that wait with a timeout must leave their slots to the call that they wait for. */
class TimedWaitTest {
    static final class Functions {
        @Cache
        static final Semaphore TURN = new Semaphore(1);

        @Knot
        static boolean getsItsTurn(int id) throws InterruptedException {
            if (!TURN.tryAcquire(30, TimeUnit.SECONDS)) {
                return false;
            }
            try {
                return pause(id) == id;
            } finally {
                TURN.release();
            }
        }

        /** The first is long enough for the waiters to take every slot, reserves included. */
        @Knot
        static int pause(int id) throws InterruptedException {
            Thread.sleep(id == 0 ? 1000 : 50);
            return id;
        }
    }

    @Test
    void theHolderOfALockGoesOnHoweverManyWaitForIt() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2");
                Cluster client = Cluster.connect(
                        cluster.local().address(), cluster.local().credentials().path())) {
            List<Integer> ids = IntStream.range(0, 16).boxed().toList();

            assertThat(client.map(ids, id -> Functions.getsItsTurn(id))).containsOnly(true);
        }
    }
}
