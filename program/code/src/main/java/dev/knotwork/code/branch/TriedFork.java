package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A function's fork whose lambda runs beside its parent. Plain Java would have finished it first. That makes no difference as long
 * as the lambda changes nothing, and the parent waits for it before changing anything that it can reach.
 */
final class TriedFork implements Batch {
    final Trial trial;
    final LambdaSite site;

    private final Runner runner;
    private final Sequence parent;
    private final boolean deferring;
    private volatile List<Runnable> output = List.of();
    private volatile boolean returned;
    private volatile @Nullable Fork<?> started;

    TriedFork(Branching branching, Sequence parent, LambdaSite site, Supplier<?> lambda, boolean deferring) {
        this.runner = branching.runner;
        this.parent = parent;
        this.deferring = deferring;
        this.site = site;
        trial = new Trial(runner, parent, site, 1, _ -> lambda.get());
    }

    /** Whether its lambda has returned or thrown without being stopped, or cut short of a change by a failure. */
    boolean hasSucceeded() {
        return returned && trial.reason() == null && !trial.isDisturbed();
    }

    List<Runnable> output() {
        return output;
    }

    String trouble() {
        return "A fork could not run beside its parent, because "
                + Objects.requireNonNullElse(trial.reason(), "a call in its lambda failed") + ".";
    }

    /** Starts it. */
    Fork<?> start() {
        parent.suspended = true;
        try {
            started = runner.fork(this);
            return this::join;
        } finally {
            parent.suspended = false;
        }
    }

    private @Nullable Object join() {
        Object result = Objects.requireNonNull(started).join();
        Sequence joiner = Sequence.of(runner);
        if (result == STOPPED) {
            throw joiner.conflict(site, trouble());
        }
        if (joiner == parent) {
            parent.release();
        }
        return result;
    }

    @Override
    public @Nullable Object run(int index) {
        try {
            return trial.run(index);
        } finally {
            output = trial.takeOutput(index);
            returned = true;
            trial.close();
            parent.flush();
            if (!hasSucceeded()) {
                parent.hasOvertaken(this);
            }
        }
    }

    @Override
    public Object outOfTurn() {
        site.careful = true;
        return STOPPED;
    }

    @Override
    public void abandoned() {
        returned = true;
        trial.close();
    }

    @Override
    public int size() {
        return 1;
    }

    @Override
    public boolean isOrdered() {
        return false;
    }

    @Override
    public boolean isDeferring() {
        return deferring;
    }

    @Override
    public boolean accept(@Nullable Object result) {
        return true;
    }
}
