package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Cache;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

        /** Stands for a cache whose entry one call computes, while the others wait in a way of their own. */
        @Cache
        static final Map<String, Integer> ENTRIES = new HashMap<>();

        @Knot
        static int entry(int id, String way) throws InterruptedException {
            // The first item, which always has a slot, is to be a waiter.
            int late = id == 0 ? pause(0) : 0;
            boolean isOwner;
            synchronized (ENTRIES) {
                isOwner = ENTRIES.putIfAbsent(way, 0) == null;
            }
            int value = isOwner ? compute(way, compute(way, compute(way, 0))) : 0;
            while (true) {
                synchronized (ENTRIES) {
                    value = ENTRIES.merge(way, value, Math::max);
                    if (value > 0) {
                        ENTRIES.notifyAll();
                        return value + late;
                    }
                    if (!way.equals("sleep")) {
                        ENTRIES.wait(way.equals("wait") ? 3_600_000 : 20);
                        continue;
                    }
                }
                Thread.sleep(20);
            }
        }

        @Knot
        static List<Integer> entries(String way) {
            return Knotwork.map(IntStream.range(0, 40).boxed().toList(), id -> {
                try {
                    return entry(id, way);
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
        }

        @Knot
        static int compute(String way, int part) throws InterruptedException {
            Thread.sleep(700);
            return part + 2;
        }

        /** The first is long enough for the waiters to take every slot, reserves included. */
        @Knot
        static int pause(int id) throws InterruptedException {
            Thread.sleep(id == 0 ? 1000 : 50);
            return id;
        }
    }

    private static final List<Integer> IDS = IntStream.range(0, 16).boxed().toList();

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theHolderOfALockGoesOnHoweverManyWaitForIt() throws Exception {
        try (Cluster client = cluster.connect()) {
            assertThat(client.map(IDS, id -> Functions.getsItsTurn(id))).containsOnly(true);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sleep", "wait"})
    void theOwnerOfACacheEntryGoesOnHoweverManyWaitForIt(String way) {
        try (Cluster client = cluster.connect()) {
            assertThat(client.call(() -> Functions.entries(way))).containsOnly(6);
        }
    }

    /** A wait that runs out spoils the program's copy, which stops the waiter. Its caller must hear of the wait. */
    @Test
    void aWaitThatKeepsRunningOutIsNotReportedAsACancel() {
        try (Cluster client = cluster.connect()) {
            assertThat(client.call(() -> Functions.entries("short waits"))).containsOnly(6);
        } catch (KnotworkException refused) {
            assertThat(refused).hasMessageNotContaining("cancelled").hasMessageContaining("Functions.entry");
        }
    }
}
