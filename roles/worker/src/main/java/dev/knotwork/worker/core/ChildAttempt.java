package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Received;
import dev.knotwork.worker.restart.Restart;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An attempt as a child process sees it. Its claim and its run are the worker's, which has an attempt of its own. */
public final class ChildAttempt extends Attempt {
    /** The worker's number for it. */
    public final long id;

    /** Whether it is the body of a call whose claim the worker holds, and not a task. */
    public final boolean isClaimed;

    /** The requests that the worker has not answered, by number. */
    final Map<Long, Request> open = new HashMap<>();

    /** How many of those each of its unfinished groups has made. */
    final IdentityHashMap<MapItems, Integer> openByGroup = new IdentityHashMap<>();

    /** See {@link HeapTrial}. */
    volatile @Nullable HeapTrial trial;

    /** The arguments of its code, if that runs beneath a {@code contain}. */
    volatile @Nullable Received received;

    private final Lane lane;
    private final long runId;
    private volatile @Nullable Callee callee;

    ChildAttempt(long id, long runId, Lane lane, Task task, boolean isClaimed) {
        super(task);
        this.isClaimed = isClaimed;
        this.id = id;
        this.runId = runId;
        this.lane = lane;
    }

    /** Throws if its code has changed its arguments. Any thread may call it. */
    public void checkUnchanged() {
        Received given = received;
        if (given != null) {
            given.checkUnchanged();
        }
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
    public List<Key> awaitedCalls() {
        return open.values().stream()
                .filter(request -> !request.isEarly())
                .map(request -> request.key)
                .toList();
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

    @Override
    public void madeResult(int bytes) {}

    /** The memory may never come back, and the next call to run here would be blamed for that. */
    @Override
    public void ranOutOfMemory() {
        HeapTrial open = trial;
        if (open != null) {
            open.met();
        } else {
            Runtime.getRuntime().halt(Restart.EXHAUSTED);
        }
    }
}
