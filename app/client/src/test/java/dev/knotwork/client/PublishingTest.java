package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PublishingTest {
    private final AtomicLong givenUp = new AtomicLong();
    private final Publishing publishing = new Publishing(givenUp::get);

    @Test
    void thoseWhoWaitedShareAnOutageButALaterCallTriesAgain() {
        FutureTask<String> waiter = behindAFailure(givenUp::incrementAndGet);
        assertThatThrownBy(waiter::get).hasMessageContaining("first failed");
        assertThat(publishing.inTurn(() -> "later")).isEqualTo("later");
    }

    @Test
    void anyOtherFailureIsNotShared() throws Exception {
        assertThat(behindAFailure(() -> {}).get()).isEqualTo("own turn");
    }

    private FutureTask<String> behindAFailure(Runnable cause) {
        FutureTask<String> waiter = new FutureTask<>(() -> publishing.inTurn(() -> "own turn"));
        assertThatThrownBy(() -> publishing.inTurn(() -> {
                    Thread thread = Thread.ofPlatform().start(waiter);
                    while (!isWaitingForItsTurn(thread)) {
                        Thread.onSpinWait();
                    }
                    cause.run();
                    throw new KnotworkException("first failed");
                }))
                .hasMessage("first failed");
        return waiter;
    }

    private static boolean isWaitingForItsTurn(Thread thread) {
        StackTraceElement[] stack = thread.getStackTrace();
        return stack.length > 0
                && stack[0].getMethodName().equals("inTurn")
                && thread.getState() == Thread.State.BLOCKED;
    }
}
