package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.worker.restart.Restart;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An attempt as a child process sees it. Its claim and its run are the worker's, which has an attempt of its own. */
public final class ChildAttempt extends Attempt {
    /** The worker's number for it. */
    public final long id;

    /** The requests that the worker has not answered, by number. */
    final Set<Long> open = new HashSet<>();

    /** How many of those each of its unfinished groups has made. */
    final IdentityHashMap<MapItems, Integer> openByGroup = new IdentityHashMap<>();

    private final Lane lane;
    private final long runId;
    private volatile @Nullable Callee callee;

    ChildAttempt(long id, long runId, Lane lane, Task task) {
        super(task);
        this.id = id;
        this.runId = runId;
        this.lane = lane;
    }

    /** Its function has been loaded. */
    public void resolve(Callee function) {
        callee = function;
    }

    @Override
    public Callee callee() {
        return Objects.requireNonNull(callee);
    }

    @Override
    public Lane lane() {
        return lane;
    }

    @Override
    public long runId() {
        return runId;
    }

    /** The worker has admitted it already. */
    @Override
    public boolean mayHold(long bytes) {
        return true;
    }

    /** The memory may never come back, and the next call to run here would be blamed for that. */
    @Override
    public void ranOutOfMemory() {
        Runtime.getRuntime().halt(Restart.EXHAUSTED);
    }
}
