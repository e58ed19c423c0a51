package dev.knotwork.worker.core;

import dev.knotwork.code.inputs.Tenure;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Recomputable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster for the {@link Tenure} of each attempt that changes the outside. A client's lambda has no key, so it holds
 * one that stands for its ticket. Its outcome is saved there, and ends its other copies.
 *
 * <p>Such an attempt ends only once its outcome is saved, which the shard does only for the last copy that it has confirmed.
 * An earlier copy's would stop that one halfway through its files.
 *
 * <p>A lambda's failure is saved too, since no other call has its key, unless another attempt is to follow.
 */
final class Tenures {
    private static final class Actor {
        final long id = ThreadLocalRandom.current().nextLong() | 1;
        final Attempt frame;
        Tenure.Listener listener;
        boolean isConfirmed;

        /** Its link has closed since it was last confirmed, so the shard may have forgotten the key, and whoever had it. */
        boolean wasAway;

        /** Null until its body has ended. */
        byte @Nullable [] outcome;

        /** That is a failure, and the control leader has yet to say whether it would stand. */
        boolean awaitsRuling;

        Actor(Attempt frame, Tenure.Listener listener) {
            this.frame = frame;
            this.listener = listener;
        }
    }

    private final Map<Key, Actor> actors = new HashMap<>();
    private final Outbox outbox;
    private final SignpostGate signposts;
    private final Retries retries;
    private final AttemptHost host;

    Tenures(Outbox outbox, Calls calls, AttemptHost host) {
        this.signposts = calls.signposts;
        this.retries = calls.retries;
        this.outbox = outbox;
        this.host = host;
    }

    void ask(Attempt frame, long askedAt, Tenure.Listener listener) {
        if (frame.closed) {
            return;
        }
        Key key = Objects.requireNonNull(keyOf(frame));
        Actor actor = actors.get(key);
        if (actor != null && actor.frame.closed && actor.outcome != null) {
            host.finish(actor.frame, Outcome.ABANDONED.bytes);
        }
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
        if (message instanceof KeyMessage.Confirmed word && actor.outcome != null) {
            if (word.actor() == actor.id && word.previous() != actor.id) {
                host.startAgain(actor.frame); // Its files may no longer be as it left them.
            }
        } else if (message instanceof KeyMessage.Confirmed word && word.actor() == actor.id) {
            boolean isAfterAnother = word.previous() == 0 ? actor.wasAway : word.previous() != actor.id;
            actor.isConfirmed = true;
            actor.wasAway = false;
            if (call != null) {
                call.wasTakenOver = false;
            }
            actor.listener.heard(word.askedAt(), isAfterAnother ? Tenure.Word.HOLDS_AFTER_ANOTHER : Tenure.Word.HOLDS);
        } else if (message instanceof KeyMessage.Saved saved && (call == null || actor.outcome != null)) {
            actors.remove(saved.key());
            host.finish(actor.frame, call == null ? Recomputable.unmarked(saved.value()) : saved.value());
        }
    }

    void received(WorkMessage.Ruling ruling) {
        Actor actor = actors.get(ruling.key());
        if (actor == null || actor.outcome == null || !actor.awaitsRuling) {
            return;
        }
        actor.awaitsRuling = false;
        if (ruling.stands()) {
            offer(actor, actor.outcome);
        } else {
            host.finish(actor.frame, end(actor.frame, actor.outcome));
        }
    }

    /** A body has ended. Returns true if its attempt must first have that outcome saved. */
    boolean holdBack(Attempt frame, byte[] outcome) {
        Actor actor = actorOf(frame);
        if (actor == null || frame.closed || !actor.isConfirmed) {
            return false;
        }
        if (actor.outcome == null && maySave(frame, outcome)) {
            actor.outcome = outcome;
            actor.awaitsRuling = retries.needsRuling(outcome);
            offer(actor, outcome);
        }
        return actor.outcome != null;
    }

    private static boolean maySave(Attempt frame, byte[] outcome) {
        return !Outcomes.isFailure(outcome)
                || (frame.call == null
                        && !frame.needsRetryAlone()
                        && !OutOfTurn.is(outcome)
                        && !Arrays.equals(outcome, Outcome.ABANDONED.bytes));
    }

    private void offer(Actor actor, byte[] outcome) {
        Key key = Objects.requireNonNull(keyOf(actor.frame));
        if (actor.awaitsRuling) {
            outbox.send(
                    new WorkMessage.FailedHere(actor.frame.run.id, outbox.workerName(), key, List.of(), outcome), 0);
            return;
        }
        Call call = actor.frame.call;
        byte[] value = call == null ? Recomputable.marked(outcome) : outcome;
        var offer = new KeyMessage.Confirm(key, actor.id, 0, false, value);
        if (call == null) {
            outbox.send(offer, 0);
            return;
        }
        signposts.after(call, () -> {
            if (actorOf(actor.frame) == actor && !actor.frame.closed) {
                outbox.send(offer, 0);
            }
        });
    }

    /** Offers the outcomes again that are held back, since only a holder is heard. */
    void look() {
        for (Actor actor : List.copyOf(actors.values())) {
            if (actor.outcome != null && actor.frame.closed) {
                host.finish(actor.frame, Outcome.ABANDONED.bytes);
            } else if (actor.outcome != null) {
                offer(actor, actor.outcome);
            }
        }
    }

    private @Nullable Actor actorOf(Attempt frame) {
        Key key = actors.isEmpty() ? null : keyOf(frame);
        Actor actor = key == null ? null : actors.get(key);
        return actor != null && actor.frame == frame ? actor : null;
    }

    /** Returns what an attempt that was not held back ends in. One that has acted, and was stopped, has no value to give. */
    byte[] end(Attempt frame, byte[] outcome) {
        Actor actor = actorOf(frame);
        if (actor == null) {
            return outcome;
        }
        Key key = Objects.requireNonNull(keyOf(frame));
        actors.remove(key);
        if (frame.call == null) {
            outbox.send(new KeyMessage.Release(key, CrashCount.NONE), 0);
        }
        return actor.isConfirmed && !Outcomes.isFailure(outcome) ? Outcome.ABANDONED.bytes : outcome;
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
