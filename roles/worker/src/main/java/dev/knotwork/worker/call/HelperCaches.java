package dev.knotwork.worker.call;

import dev.knotwork.values.PinnedMap;
import java.util.Set;

/**
 * Spoils a copy of a program in which both have happened, in either order: a thread that is no strand has used a cache,
 * and a body that gives work to such threads has been disturbed. That body may have interrupted them or cancelled their
 * tasks, and nothing says which they are.
 */
final class HelperCaches {
    private final LoadedProgram program;

    /** The disturbed bodies that are still running, and so may yet give work to other threads. */
    private final Set<BodyScope> disturbed = PinnedMap.newSet();

    private volatile boolean areUsed;
    private volatile boolean mayBeHalfMade;

    HelperCaches(LoadedProgram program) {
        this.program = program;
    }

    /** A thread that is no strand is about to use a cache. */
    void using() {
        if (!areUsed) {
            areUsed = true;
            program.usingCache();
        }
        keeping();
    }

    /** Such a thread is about to leave something that later calls will see, in a cache or by ending an initializer. */
    void keeping() {
        if (!disturbed.isEmpty()) {
            disturbed.forEach(this::check);
        }
        if (mayBeHalfMade && !program.isSpoiled()) {
            program.spoil();
        }
    }

    void disturbed(BodyScope body) {
        disturbed.add(body);
        check(body);
    }

    void ended(BodyScope body) {
        if (!disturbed.isEmpty() && disturbed.contains(body)) {
            check(body);
            disturbed.remove(body);
        }
    }

    private void check(BodyScope body) {
        if (body.hasUsedThreads()) {
            mayBeHalfMade = true;
            if (areUsed) {
                program.spoil();
            }
        }
    }
}
