package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.StillRunning;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.LocalFailure;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A worker's part in the rule that callers see a failure only when no copy of the call remains. */
final class CallCopies {
    /** The hub repeats each second that this worker is set aside. */
    private static final long ASIDE_NANOS = 3_000_000_000L;

    /** Two copies of a long call may outlast the sickness. Being ready for that costs each failure a round trip. */
    private static final long AFTERMATH_NANOS = 3_600_000_000_000L;

    private static final int MOST_KEYS = 2048;

    private final Calls calls;
    private final Outbox outbox;
    private long possibleUntil;
    private long asideUntil;
    private Set<Key> told = Set.of();
    private boolean hasMoreToSay;

    /** How often the hub has given all this worker's calls to others. */
    int timesSetAside;

    CallCopies(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
    }

    void heard(boolean isSetAside) {
        possibleUntil = outbox.now + AFTERMATH_NANOS;
        asideUntil = isSetAside ? outbox.now + ASIDE_NANOS : asideUntil;
        timesSetAside += isSetAside ? 1 : 0;
    }

    /** Whether this is a first copy's failure. Only the second's may stand, also once this worker is well again. */
    boolean isVoid(Attempt frame, byte[] outcome) {
        return frame.timesSetAside != timesSetAside && LocalFailure.mayBeWithheld(outcome);
    }

    /** Whether a call here may have another copy. */
    boolean arePossible() {
        return outbox.now < possibleUntil;
    }

    /**
     * A worker that is set aside is granted nothing, so only some calls can be waited for: those on its slots, those whose results
     * are being saved, and their parents. Each is named once more after that.
     */
    void report(Stream<Attempt> onSlots) {
        boolean isSetAside = outbox.now < asideUntil;
        if (isSetAside || hasMoreToSay) {
            Set<Key> keys = withParents(onSlots.toList(), beingSaved());
            if (!isSetAside) {
                keys.retainAll(told);
            }
            // A result reaches the other copy by another way than the ruling, so it is given a head start.
            Set<Key> named = new LinkedHashSet<>(keys);
            named.addAll(told);
            hasMoreToSay = !named.isEmpty();
            told = keys;
            outbox.send(new StillRunning(outbox.workerName(), List.copyOf(named)), 0);
        }
    }

    private List<Call> beingSaved() {
        return (calls.areFew() ? calls.all().stream() : Stream.<Call>empty())
                .filter(call -> call.state == Call.State.COMMITTING || (call.frame != null && call.frame.hasReturned))
                .limit(MOST_KEYS / 2)
                .toList();
    }

    private static Set<Key> withParents(List<Attempt> running, List<Call> saving) {
        Set<Key> keys = new LinkedHashSet<>();
        Set<Attempt> seen = new HashSet<>();
        ArrayDeque<Attempt> open = new ArrayDeque<>(running);
        saving.forEach(call -> add(call, keys, open));
        for (Attempt frame; keys.size() < MOST_KEYS && (frame = open.poll()) != null; ) {
            if (frame.closed || !seen.add(frame)) {
                continue;
            }
            Task task = frame.task();
            Call call = frame.call();
            if (call != null) {
                add(call, keys, open);
            } else if (task != null && task.ticket() != null) {
                keys.add(task.ticket().key(frame.run.id));
            }
        }
        return keys;
    }

    private static void add(Call call, Set<Key> keys, ArrayDeque<Attempt> parents) {
        keys.add(call.key());
        for (int i = 0; i < call.waiterCount(); i++) {
            parents.add(call.waiter(i).frame);
        }
    }
}
