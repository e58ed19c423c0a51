package dev.knotwork.client;

import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Uplink;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster is told about the run itself: that it is open, how many calls it means to make, and how it has
 * ended. It hears of the run at its first call or upload, so that a session which only asks questions opens none.
 */
final class Announcement {
    private enum State {
        UNMADE,
        MADE,
        CLOSED
    }

    private final Loop loop;
    private final Uplink uplink;
    private final RunMessage.Open open;
    private final CompletableFuture<@Nullable Void> confirmed = new CompletableFuture<>();
    private final AtomicLong expected = new AtomicLong();
    private final CompletableFuture<Boolean> parted = new CompletableFuture<>();
    private RunMessage.@Nullable Goodbye goodbye;
    private long expectedSent;
    private long confirmedAt;
    private State state = State.UNMADE;

    Announcement(Loop loop, Uplink uplink, RunMessage.Open open) {
        this.loop = loop;
        this.uplink = uplink;
        this.open = open;
    }

    /** Makes it, and completes once the control leader knows of the run. Any thread. */
    CompletableFuture<?> request() {
        if (!confirmed.isDone()) {
            loop.execute(this::make);
        }
        return confirmed;
    }

    /** Any thread. */
    void expect(long calls) {
        expected.addAndGet(calls);
    }

    boolean isMade() {
        return state == State.MADE;
    }

    void make() {
        if (state == State.UNMADE) {
            state = State.MADE;
            repeat();
        }
    }

    void repeat() {
        if (isMade()) {
            uplink.send(open, 0);
            expectedSent = 0;
            if (confirmed.isDone()) {
                uplink.send(new RunMessage.Age(open.run(), loop.now() - confirmedAt), 0);
            }
        }
    }

    void confirmed() {
        confirmedAt = confirmed.isDone() ? confirmedAt : loop.now();
        confirmed.complete(null);
    }

    void sendExpected() {
        if (isMade() && expectedSent != expected.get()) {
            expectedSent = expected.get();
            uplink.send(new RunMessage.Expect(open.run(), expectedSent), 0);
        }
    }

    /** The run stays announced until the control leader has confirmed this. Only the first goodbye counts. */
    void sayGoodbye(RunMessage.Ending ending, boolean dropsCalls, long contained) {
        if (!isMade()) {
            close(true);
        } else if (goodbye == null) {
            goodbye = new RunMessage.Goodbye(open.run(), ending, dropsCalls, contained);
            repeatGoodbye();
        }
    }

    void repeatGoodbye() {
        if (isMade() && goodbye != null) {
            sendExpected();
            uplink.send(goodbye, 0);
        }
    }

    /** Completes once there is no more to say, with whether the cluster knows how the run ended. Any thread. */
    CompletableFuture<Boolean> parted() {
        return parted;
    }

    void close(boolean heard) {
        parted.complete(heard);
        state = State.CLOSED;
    }
}
