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

    private final Outbox outbox;
    private long possibleUntil;
    private long asideUntil;
    private Set<Key> told = Set.of();

    /** How often the hub has given all this worker's calls to others. */
    int timesSetAside;

    CallCopies(Outbox outbox) {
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

    /** A worker that is set aside is granted nothing, so only the calls on its slots and their parents can be waited for. */
    void report(Stream<Attempt> onSlots) {
        boolean isSetAside = outbox.now < asideUntil;
        if (isSetAside || !told.isEmpty()) {
            Set<Key> keys = withParents(onSlots.toList());
            if (!isSetAside) {
                keys.retainAll(told);
            }
            told = keys;
            outbox.send(new StillRunning(outbox.workerName(), List.copyOf(keys)), 0);
        }
    }

    private static Set<Key> withParents(List<Attempt> running) {
        Set<Key> keys = new LinkedHashSet<>();
        Set<Attempt> seen = new HashSet<>();
        ArrayDeque<Attempt> open = new ArrayDeque<>(running);
        for (Attempt frame; keys.size() < MOST_KEYS && (frame = open.poll()) != null; ) {
            if (frame.closed || !seen.add(frame)) {
                continue;
            }
            Task task = frame.task();
            Call call = frame.call();
            if (call != null) {
                keys.add(frame.key());
                for (int i = 0; i < call.waiterCount(); i++) {
                    Request waiter = call.waiter(i);
                    open.add(waiter.frame);
                }
            } else if (task != null && task.ticket() != null) {
                keys.add(task.ticket().key(frame.run.id));
            }
        }
        return keys;
    }
}
