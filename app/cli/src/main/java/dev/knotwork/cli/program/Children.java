package dev.knotwork.cli.program;

import dev.knotwork.client.Session;
import dev.knotwork.code.hooks.Routine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the calls that a body makes. Nothing branches, so they come in plain Java's order, and keep their numbers. */
final class Children extends MainDispatcher {
    /** Leaves a body whose later calls are not wanted. */
    private static final class Enough extends Error {
        private static final long serialVersionUID = 1;
    }

    private @Nullable List<LocalCall> made;
    private long wanted;

    /** A class initializer's calls are not the body's own. */
    private int initializers;

    Children(Session session, Runnable beforeCall) {
        super(session, true, null, beforeCall, JarRun::refuseExit);
    }

    /** Runs a body, until it ends or has made so many calls. */
    List<LocalCall> of(LocalCall parent, long most) {
        List<LocalCall> calls = new ArrayList<>();
        made = calls;
        wanted = most;
        try {
            parent.runHere();
        } catch (Throwable _) {
            // The outcome that counts is the cluster's. The calls up to here were still made.
        }
        made = null;
        return calls;
    }

    @Override
    public @Nullable Object call(Routine function, @Nullable Object[] arguments) {
        if (made != null && initializers == 0) {
            if (made.size() == wanted) {
                throw new Enough();
            }
            made.add(LocalCall.of(function, arguments));
        }
        return super.call(function, arguments);
    }

    @Override
    public boolean mayBranch() {
        return false;
    }

    @Override
    public void initializing(int change) {
        initializers += change;
        super.initializing(change);
    }
}
