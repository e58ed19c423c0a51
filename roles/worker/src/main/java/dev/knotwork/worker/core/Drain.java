package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.relay.Market;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides when a worker that was told to stop has waited long enough, and has others begin the calls that it may not finish. */
final class Drain {
    /** Long enough to find another hub. After that the cluster is stopping too, and could save nothing. */
    private static final long UNLINKED_NANOS = 1_000_000_000;

    /** A call gets a second copy once it has run for this part of the limit. So it loses no more, and short calls run once. */
    private static final int PARTS = 30;

    private static final long LOOK_NANOS = 250_000_000;

    final Runnable then;
    private final long deadline;
    private final long longNanos;
    private final Set<Attempt> copied = new HashSet<>();
    private Map<Attempt, Long> since = Map.of();
    private long linkedAt;
    private long lookAt;

    Drain(long now, long limitNanos, Runnable then) {
        this.then = then;
        deadline = now + limitNanos;
        longNanos = Math.max(LOOK_NANOS, limitNanos / PARTS);
        linkedAt = now;
        lookAt = now;
    }

    boolean isOver(long now, boolean linked, boolean empty) {
        linkedAt = linked ? now : linkedAt;
        return empty || now >= deadline || now - linkedAt >= UNLINKED_NANOS;
    }

    /** Gives up the claims of long calls, and names them as lost. They go on here, and whichever copy commits first wins. */
    void copyLongCalls(List<WorkerRun> runs, Outbox outbox) {
        if (outbox.now < lookAt) {
            return;
        }
        lookAt = outbox.now + LOOK_NANOS;
        Map<Attempt, Long> before = since;
        since = new HashMap<>();
        for (WorkerRun run : runs) {
            List<Task> tasks = new ArrayList<>();
            for (Attempt frame : run.lane.onSlots()) {
                long began = before.getOrDefault(frame, outbox.now);
                since.put(frame, began);
                if (outbox.now - began >= longNanos && mayBeCopied(frame)) {
                    leaveToOthers(frame, outbox);
                    tasks.add(Loans.taskOf(frame).after(Loss.NO_DEATH, Task.RUNNING));
                }
            }
            if (!tasks.isEmpty()) {
                // Under the worker's own number, its next ordinary word would take this one's place.
                outbox.send(
                        new Running(
                                run.id,
                                ~outbox.worker(),
                                true,
                                Market.inMessages(tasks).getFirst()),
                        0);
            }
        }
        copied.retainAll(since.keySet());
    }

    /** A door's second copy would repeat its deeds. */
    private static boolean mayBeCopied(Attempt frame) {
        return Announcer.neededBy(frame) != null && !frame.callee().acceptsFirstAnswer();
    }

    private void leaveToOthers(Attempt frame, Outbox outbox) {
        Call call = frame.call();
        if (call != null && call.frame == frame && copied.add(frame)) {
            outbox.send(new KeyMessage.Release(call.key(), call.crashes), 0);
            outbox.send(new KeyMessage.Watch(call.key()), 0);
        }
    }
}
