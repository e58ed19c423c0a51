package dev.knotwork.hub;

import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.AnswerRoom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Lets a hub's workers make large answers only as fast as its link to the control leader carries them. */
final class AnswerRooms {
    /** For all workers together. A small call's answer may have to wait behind it. */
    private static final long SHARED_BYTES = 16 << 20;

    private static final class Count {
        long taken;
        long takenWhenTold;
    }

    private final Map<Link, Count> counts = new HashMap<>();
    private final Set<Link> owed = new LinkedHashSet<>();
    private final Upstream control;
    private final Workers workers;

    AnswerRooms(Upstream control, Workers workers) {
        this.control = control;
        this.workers = workers;
    }

    void heard(Link worker, byte[] outcome) {
        int bytes = AnswerRoom.takenBy(outcome);
        if (bytes > 0) {
            Count count = counts.computeIfAbsent(worker, _ -> new Count());
            count.taken += bytes;
            if (count.taken - count.takenWhenTold >= AnswerRoom.LEAST_BYTES / 2) {
                owed.add(worker);
            }
        }
    }

    void closed(Link worker) {
        counts.remove(worker);
        owed.remove(worker);
    }

    /** Ends a turn. */
    void tick() {
        Link leader = control.leader();
        if (owed.isEmpty() || (leader != null && leader.isBackedUp()) || Level.inForce() < 2) {
            return;
        }
        long share = Math.max(AnswerRoom.LEAST_BYTES, SHARED_BYTES / Math.max(2, workers.count()));
        for (Link worker : owed) {
            Count count = counts.computeIfAbsent(worker, _ -> new Count());
            count.takenWhenTold = count.taken;
            worker.send(new AnswerRoom(count.taken + share), 0);
        }
        owed.clear();
    }
}
