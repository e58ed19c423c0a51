package dev.knotwork.protocol;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Hands a link's frames to the endpoint in order, a batch of messages at a time.
 *
 * <p>Netty takes any number of writes, and one frame of requests can ask for gigabytes. So the serving end holds
 * requests back while its answers are not getting through. It goes on reading, so that it still hears heartbeats and
 * two ends can never wait for each other.
 */
public final class Intake {
    private final Link link;
    private final FrameDraft answers;
    private final BooleanSupplier isOpen;
    private final Consumer<MessageBatch> endpoint;
    private final MessageBatch batch = new MessageBatch();
    private final ArrayDeque<WireReader> held = new ArrayDeque<>();
    private int heldBytes;
    private int mostHeldBytes;
    private long patience;

    public Intake(Link link, FrameDraft answers, BooleanSupplier isOpen, Consumer<MessageBatch> endpoint) {
        this.link = link;
        this.answers = answers;
        this.isOpen = isOpen;
        this.endpoint = endpoint;
    }

    /** From now on it may hold back this much. Beyond that it hands on the oldest, however the answers fare. */
    public void holdUpTo(int bytes) {
        mostHeldBytes = bytes;
    }

    /** Takes a frame whose bytes are valid only during the call. */
    public void take(WireReader frame, long framePatience) {
        patience = framePatience;
        held.add(frame);
        heldBytes += frame.remaining();
        handOn();
        if (held.peekLast() == frame) {
            held.add(held.removeLast().copyOfRest());
        }
    }

    /** See {@link Link#patience}. */
    public long patience() {
        return batch.isHurried() ? FrameDraft.HURRIED_NANOS : patience;
    }

    public boolean isHolding() {
        return !held.isEmpty();
    }

    public void handOn() {
        while (!held.isEmpty() && isOpen.getAsBoolean() && (heldBytes > mostHeldBytes || !link.isBackedUp())) {
            WireReader frame = held.getFirst();
            int before = frame.remaining();
            batch.read(frame);
            heldBytes -= before - frame.remaining();
            if (!frame.hasMore()) {
                held.removeFirst();
            }
            if (batch.isHurried()) {
                answers.hurryAnswersTo(batch);
            }
            endpoint.accept(batch);
        }
        batch.clear();
    }

    /** The link has closed, perhaps in the middle of a batch. */
    public void stop() {
        batch.clear();
        held.clear();
    }
}
