package dev.knotwork.driver;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StuckCarriersTest {
    @Test
    @Timeout(60)
    void aThreadThatAllCarriersWaitForGetsOne() throws InterruptedException {
        VirtualThreadSchedulerMXBean scheduler =
                ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        int carriers = scheduler.getParallelism();
        CountDownLatch pinned = new CountDownLatch(carriers);
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try {
            for (int i = 0; i < carriers; i++) {
                // A walk has a native frame below it, as the loading of a class does.
                Thread.startVirtualThread(() -> StackWalker.getInstance().walk(_ -> {
                    pinned.countDown();
                    return released.join();
                }));
            }
            pinned.await();
            Thread owner = Thread.startVirtualThread(() -> released.complete(true));

            StuckCarriers watch = new StuckCarriers(() -> Duration.ZERO);
            while (!owner.join(Duration.ofMillis(50))) {
                watch.look();
            }
        } finally {
            released.complete(true);
            scheduler.setParallelism(carriers);
        }
    }
}
