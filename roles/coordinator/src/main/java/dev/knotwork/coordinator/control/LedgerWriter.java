package dev.knotwork.coordinator.control;

import dev.knotwork.coordinator.member.Appends;
import dev.knotwork.protocol.relay.Patience;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Writes a leader's changes to the control log. One entry is under way at a time, so a retry cannot reorder them. */
final class LedgerWriter {
    private final Appends appends;
    private final ArrayDeque<Write> queue = new ArrayDeque<>();
    private long due = Long.MAX_VALUE;

    /** When the latest entry that is committed was sent. No later leader can have committed anything by then. */
    private long ledAt = Long.MIN_VALUE;

    private record Write(List<Change> changes, Runnable then) {
        int size() {
            return changes.stream().mapToInt(Change::size).sum();
        }
    }

    LedgerWriter(Appends appends) {
        this.appends = appends;
    }

    /** Writes some changes together and soon, and runs an action once they are durable. */
    void write(List<Change> changes, Runnable then) {
        queue.add(new Write(changes, then));
        due = 0;
    }

    /** Runs an action once this leader is known to have had no successor at some time since this one, which is past. */
    void onceLedSince(long time, Runnable then) {
        if (ledAt >= time) {
            then.run();
        } else {
            write(List.of(), then);
        }
    }

    /** Writes a change that it would cost only some repeated work, or a figure, to lose. */
    void writeLazily(Change change, long now) {
        queue.add(new Write(List.of(change), () -> {}));
        due = Math.min(due, now + Patience.LAZY);
    }

    /** Returns when to call it again. */
    long tick(long now) {
        long next = appends.tick(now);
        if (appends.underWay() == 0 && now >= due) {
            send(now);
        }
        return appends.underWay() == 0 ? due : next;
    }

    private void send(long now) {
        List<Write> writes = new ArrayList<>();
        for (int room = Change.MAX_BYTES; !queue.isEmpty() && queue.getFirst().size() <= room; ) {
            room -= queue.getFirst().size();
            writes.add(queue.removeFirst());
        }
        due = queue.isEmpty() ? Long.MAX_VALUE : 0;
        List<Change> changes =
                writes.stream().flatMap(write -> write.changes().stream()).toList();
        appends.append(Change.toEntry(changes), () -> {
            ledAt = now;
            writes.forEach(write -> write.then().run());
        });
    }
}
