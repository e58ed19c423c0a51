package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tasks for other workers, up to a number and to what fits in a message. */
final class Gift {
    private static final int MOST_BYTES = 512 * 1024;

    final List<Task> tasks = new ArrayList<>();

    /** Items that are being turned into requests for the next thief. */
    long promised;

    private final int most;
    private long bytes;

    Gift(int most) {
        this.most = most;
    }

    boolean hasRoom() {
        return tasks.size() < most && bytes < MOST_BYTES;
    }

    void add(@Nullable Task task) {
        if (task != null) {
            tasks.add(task);
            bytes += task.arguments().length + 32;
        }
    }
}
