package dev.knotwork.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ParkingTest {
    @Test
    void aPendingInterruptNeitherEndsAWaitNorIsLost() {
        CompletableFuture<Boolean> future = new CompletableFuture<>();
        CompletableFuture<String> seen = new CompletableFuture<>();
        Thread waiter = Thread.ofPlatform().start(() -> {
            Thread.currentThread().interrupt();
            seen.complete(Parking.awaitDespiteInterrupts(future, 600_000) + " " + Thread.interrupted());
        });
        await().until(() -> seen.isDone() || waiter.getState() == Thread.State.TIMED_WAITING);

        future.complete(true);

        assertThat(seen.join()).isEqualTo("true true");
    }

    @Test
    void aWaitEndsAtItsLimitThoughInterrupted() {
        Thread.currentThread().interrupt();

        boolean isDone = Parking.awaitDespiteInterrupts(new CompletableFuture<>(), 5);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(isDone).isFalse();
    }
}
