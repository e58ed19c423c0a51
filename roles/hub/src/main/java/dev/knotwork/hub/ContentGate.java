package dev.knotwork.hub;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Clients' reads and writes of content do not pass the control leader. So they wait here unless the present leader has
 * said who is revoked.
 */
final class ContentGate {
    private static final int MESSAGE_BYTES = 64;

    private final Upstream control;
    private final BiConsumer<Link, KeyMessage> serve;
    private final Map<Link, List<KeyMessage>> waiting = new LinkedHashMap<>();
    private @Nullable Link informant;
    private long bytes;

    ContentGate(Upstream control, BiConsumer<Link, KeyMessage> serve) {
        this.control = control;
        this.serve = serve;
    }

    /** About how much memory the waiting messages take. */
    long bytes() {
        return bytes;
    }

    void received(Link client, KeyMessage message) {
        if (informant != null && informant == control.leader()) {
            serve.accept(client, message);
        } else {
            waiting.computeIfAbsent(client, _ -> new ArrayList<>()).add(message);
            bytes += sizeOf(message);
        }
    }

    void newLeader() {
        informant = null;
    }

    /** The leader has said who is revoked, and those have been {@linkplain #drop dropped}. */
    void open() {
        informant = control.leader();
        waiting.forEach((client, messages) -> messages.forEach(message -> serve.accept(client, message)));
        waiting.clear();
        bytes = 0;
    }

    void drop(Link client) {
        waiting.getOrDefault(client, List.of()).forEach(message -> bytes -= sizeOf(message));
        waiting.remove(client);
    }

    private static long sizeOf(KeyMessage message) {
        return MESSAGE_BYTES + (message instanceof KeyMessage.Commit commit ? commit.value().length : 0L);
    }
}
