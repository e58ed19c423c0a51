package dev.knotwork.net;

import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.WireReader;
import java.util.ArrayDeque;

/**
 * Hands a link's frames to the endpoint in order, a batch of messages at a time.
 *
 * <p>Netty takes any number of writes, and one frame of requests can ask for gigabytes. So the serving end holds
 * requests back while its answers are not getting through. It goes on reading, so that it still hears heartbeats and
 * two ends can never wait for each other.
 */
final class Intake {
    private final SocketLink link;
    private final SocketLoop loop;
    private final MessageBatch batch = new MessageBatch();
    private final ArrayDeque<WireReader> held = new ArrayDeque<>();
    private int heldBytes;
    private int mostHeldBytes;

    Intake(SocketLink link, SocketLoop loop) {
        this.link = link;
        this.loop = loop;
    }

    /** From now on it may hold back this much. Beyond that it hands on the oldest, however the answers fare. */
    void holdUpTo(int bytes) {
        mostHeldBytes = bytes;
    }

    /** Takes a frame whose bytes are valid only during the call. */
    void take(WireReader frame) {
        held.add(frame);
        heldBytes += frame.remaining();
        handOn();
        if (held.peekLast() == frame) {
            held.add(held.removeLast().copyOfRest());
        }
    }

    void handOn() {
        while (!held.isEmpty()
                && !link.isClosed()
                && !loop.hasFailed()
                && (heldBytes > mostHeldBytes || !link.isBackedUp())) {
            WireReader frame = held.getFirst();
            int before = frame.remaining();
            batch.read(frame);
            heldBytes -= before - frame.remaining();
            if (!frame.hasMore()) {
                held.removeFirst();
            }
            loop.endpoint().received(link, batch);
        }
        batch.clear();
    }

    /** The link has closed, perhaps in the middle of a batch. */
    void stop() {
        batch.clear();
        held.clear();
    }
}
