package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import java.util.List;

/**
 * How many dealt calls a worker keeps beyond what its window needs, so that it goes on while the control leader is slow or
 * is being replaced. That is some seconds of its own work, so fast and slow workers run out together. Thieves may take them.
 * See journal/where-the-nights-time-goes.md.
 */
final class Provisions {
    /** An election takes two seconds, and a new leader must then hear from the hubs. */
    private static final double LAST_NANOS = 3e9;

    private static final long MOST_BYTES = 8 << 20;

    /** What a task takes beside its arguments. */
    private static final int TASK_BYTES = 160;

    /** They are topped up once this part is gone, so that the control leader hears few demands. */
    private static final int REFILL_PARTS = 8;

    /** The tasks that have ended, each of which counts for less as it ages. */
    private double recent;

    private long recentAt;
    private long endedBefore;
    private long taskBytes = TASK_BYTES;

    void received(List<Task> tasks) {
        if (!tasks.isEmpty()) {
            taskBytes = TASK_BYTES + tasks.stream().mapToLong(Task::bytes).sum() / tasks.size();
        }
    }

    /**
     * @param lack how many tasks the window lacks, which is negative by as many as are in store
     * @param ended how many tasks have ever ended here
     * @return how many to ask for
     */
    long want(long lack, long ended, long now) {
        recent = recent * Math.exp((recentAt - now) / LAST_NANOS) + (double) (ended - endedBefore);
        recentAt = now;
        endedBefore = ended;
        long full = Math.min((long) recent, MOST_BYTES / taskBytes);
        return lack > 0 || lack + full > full / REFILL_PARTS ? lack + full : 0;
    }
}
