package dev.knotwork.net;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireReader;
import dev.knotwork.values.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes a link's frames, and hands their messages to the endpoint in order.
 *
 * <p>Netty takes any number of writes, and one frame of requests can ask for gigabytes. So the serving end holds
 * requests back while its answers are not getting through. It goes on reading, so that it still hears heartbeats and
 * two ends can never wait for each other.
 */
final class Intake {
    private record Held(List<Message> messages, int bytes) {}

    private final SocketLink link;
    private final SocketLoop loop;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final List<Key> keys = new ArrayList<>(Endpoint.LOOK_AHEAD);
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

    void take(WireReader in) {
        while (!link.isClosed() && !loop.hasFailed() && in.hasMore()) {
            int before = in.remaining();
            List<Message> messages = new ArrayList<>(Endpoint.LOOK_AHEAD);
            while (messages.size() < Endpoint.LOOK_AHEAD && in.hasMore()) {
                messages.add(Wire.read(in));
            }
            held.add(new Held(messages, before - in.remaining()));
            heldBytes += held.getLast().bytes();
            handOn();
        }
    }

    void handOn() {
        while (!held.isEmpty() && !link.isClosed() && (heldBytes > mostHeldBytes || link.isWritable())) {
            Held next = held.remove();
            heldBytes -= next.bytes();
            deliver(next.messages());
        }
    }

    private void deliver(List<Message> messages) {
        Endpoint endpoint = loop.endpoint();
        keys.clear();
        for (Message message : messages) {
            if (message instanceof KeyMessage about) {
                keys.add(about.key());
            }
        }
        if (keys.size() > 1) {
            endpoint.expect(keys);
        }
        for (int i = 0; !link.isClosed() && i < messages.size(); i++) {
            endpoint.received(link, messages.get(i));
        }
    }
}
