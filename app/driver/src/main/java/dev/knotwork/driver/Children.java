package dev.knotwork.driver;

import dev.knotwork.client.Session;
import dev.knotwork.code.hooks.Routine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Finds the calls that a body makes. Nothing branches, so they come in plain Java's order, and keep their numbers. */
public final class Children extends MainDispatcher {
    /** Leaves a body whose later calls are not wanted. */
    private static final class Enough extends Error {
        private static final long serialVersionUID = 1;
    }

    private @Nullable List<LocalCall> made;
    private long wanted;
    private @Nullable Thread body;

    /** Whether the body calls from several threads. Then all its calls are sorted, so that they keep their numbers. */
    private boolean unordered;

    /** A class initializer's calls are not the body's own, but those of other threads meanwhile are. */
    private final ThreadLocal<Integer> initializers = ThreadLocal.withInitial(() -> 0);

    public Children(Session session, Runnable beforeCall) {
        super(session, true, null, beforeCall, JarRun::refuseExit);
    }

    /** Runs a body, until it ends or has made so many calls. */
    public List<LocalCall> of(LocalCall parent, long most) {
        List<LocalCall> calls = new ArrayList<>();
        made = calls;
        wanted = most;
        body = Thread.currentThread();
        unordered = false;
        try {
            parent.runHere();
        } catch (Throwable _) {
            // The outcome that counts is the cluster's. The calls up to here were still made.
        }
        synchronized (this) {
            made = null;
        }
        if (unordered) {
            calls.sort(Comparator.comparing((LocalCall call) -> call.function().name())
                    .thenComparing(LocalCall::encoded, Arrays::compare));
        }
        return calls.stream().limit(most).toList();
    }

    @Override
    public @Nullable Object call(Routine function, @Nullable Object[] arguments) {
        note(function, arguments);
        return super.call(function, arguments);
    }

    private synchronized void note(Routine function, @Nullable Object[] arguments) {
        if (made == null || initializers.get() > 0) {
            return;
        }
        // A parallel stream's first calls may all be on the body's own thread.
        unordered = unordered || !Thread.currentThread().equals(body) || (made.size() == wanted && isInParallelTask());
        if (made.size() == wanted && !unordered) {
            throw new Enough();
        }
        made.add(LocalCall.of(function, arguments));
    }

    private static boolean isInParallelTask() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(ForkJoinTask.class.getName())));
    }

    @Override
    public boolean mayBranch() {
        return false;
    }

    @Override
    public void initializing(int change) {
        initializers.set(initializers.get() + change);
        super.initializing(change);
    }
}
