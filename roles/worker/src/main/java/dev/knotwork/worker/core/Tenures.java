package dev.knotwork.worker.core;

import dev.knotwork.code.inputs.Tenure;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Recomputable;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster for the {@link Tenure} of each attempt that changes the outside. A client's lambda has no key, so it holds
 * one that stands for its ticket. Its outcome is saved there, and ends its other copies.
 */
final class Tenures {
    private static final class Actor {
        final long id = ThreadLocalRandom.current().nextLong() | 1;
        final Attempt frame;
        Tenure.Listener listener;
        boolean isConfirmed;

        /** Its link has closed since it was last confirmed, so the shard may have forgotten the key, and whoever had it. */
        boolean wasAway;

        Actor(Attempt frame, Tenure.Listener listener) {
            this.frame = frame;
            this.listener = listener;
        }
    }

    private final Map<Key, Actor> actors = new HashMap<>();
    private final Outbox outbox;
    private final BiConsumer<Attempt, byte[]> finish;

    Tenures(Outbox outbox, BiConsumer<Attempt, byte[]> finish) {
        this.outbox = outbox;
        this.finish = finish;
    }

    void ask(Attempt frame, long askedAt, Tenure.Listener listener) {
        if (frame.closed) {
            return;
        }
        Key key = Objects.requireNonNull(keyOf(frame));
        Actor actor = actors.get(key);
        if (actor == null || actor.frame.closed) {
            actor = new Actor(frame, listener);
            actors.put(key, actor);
        }
        if (actor.frame == frame) {
            actor.listener = listener;
            outbox.send(
                    new KeyMessage.Confirm(key, actor.id, askedAt, frame.call != null && frame.call.wasTakenOver), 0);
        }
    }

    void received(KeyMessage message) {
        Actor actor = actors.isEmpty() ? null : actors.get(message.key());
        if (actor == null) {
            return;
        }
        Call call = actor.frame.call;
        if (message instanceof KeyMessage.Confirmed word && word.actor() == actor.id) {
            boolean isAfterAnother = word.previous() == 0 ? actor.wasAway : word.previous() != actor.id;
            actor.isConfirmed = true;
            actor.wasAway = false;
            if (call != null) {
                call.wasTakenOver = false;
            }
            actor.listener.heard(word.askedAt(), isAfterAnother ? Tenure.Word.HOLDS_AFTER_ANOTHER : Tenure.Word.HOLDS);
        } else if (message instanceof KeyMessage.Saved saved && call == null) {
            actors.remove(saved.key());
            finish.accept(actor.frame, Recomputable.unmarked(saved.value()));
        }
    }

    void ended(Attempt frame, byte[] outcome) {
        Key key = actors.isEmpty() ? null : keyOf(frame);
        Actor actor = key == null ? null : actors.get(key);
        if (key == null || actor == null || actor.frame != frame) {
            return;
        }
        actors.remove(key);
        if (frame.call == null) {
            outbox.send(
                    frame.closed || Outcomes.isFailure(outcome)
                            ? new KeyMessage.Release(key, CrashCount.NONE)
                            : new KeyMessage.Commit(key, Recomputable.marked(outcome)),
                    0);
        }
    }

    /** The worker has a new link. */
    void repeat() {
        actors.forEach((key, actor) -> {
            actor.wasAway = actor.isConfirmed;
            actor.listener.heard(0, Tenure.Word.VOID);
            if (actor.frame.call == null) {
                outbox.send(new KeyMessage.Hold(key), 0);
            }
        });
    }

    private static @Nullable Key keyOf(Attempt frame) {
        Task task = frame.task();
        if (task == null) {
            return frame.key();
        }
        Ticket ticket = task.ticket();
        return ticket == null ? null : ticket.key(frame.run.id);
    }
}
