package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps back the result of a {@link Diversion} until its signposts are saved. They are in other shards, so it could otherwise
 * be saved without them, and a forgetting would then cut the way to it.
 */
final class SignpostGate {
    /** @param unsaved is shared by the signposts of one result */
    private record Waiting(KeyMessage.Commit sign, Set<Key> unsaved, Runnable sendLate) {}

    private final Map<Key, List<Waiting>> bySignpost = new HashMap<>();
    private final Outbox outbox;

    SignpostGate(Outbox outbox) {
        this.outbox = outbox;
    }

    /** Posts a call's signs, and runs the action once they are saved. That is at once if it has none. */
    void after(Call call, Runnable send) {
        Set<Key> unsaved = new HashSet<>();
        for (KeyMessage.Commit sign : Diversion.signsOf(call)) {
            if (unsaved.add(sign.key())) {
                post(new Waiting(sign, unsaved, send));
            }
        }
        if (unsaved.isEmpty()) {
            send.run();
        }
    }

    private void post(Waiting waiting) {
        bySignpost.computeIfAbsent(waiting.sign.key(), _ -> new ArrayList<>()).add(waiting);
        outbox.send(waiting.sign, 0);
    }

    void received(KeyMessage message) {
        boolean isSaved = message instanceof KeyMessage.Won || message instanceof KeyMessage.Saved;
        List<Waiting> all = isSaved ? bySignpost.remove(message.key()) : null;
        for (Waiting waiting : all == null ? List.<Waiting>of() : all) {
            if (!lastsAsLong(message, waiting.sign.value())) {
                post(waiting);
            } else if (waiting.unsaved.remove(message.key()) && waiting.unsaved.isEmpty()) {
                waiting.sendLate.run();
            }
        }
    }

    /** A commit is merged with any that is under way for its key, and a forgetting may not keep that one. */
    private static boolean lastsAsLong(KeyMessage answer, byte[] wanted) {
        return Recomputable.is(wanted)
                || (answer instanceof KeyMessage.Won won && won.confirms(wanted))
                || (answer instanceof KeyMessage.Saved saved && !Recomputable.is(saved.value()));
    }

    /** Forgets all, for a worker that is about to repeat its commits on a new link. */
    void clear() {
        bySignpost.clear();
    }
}
