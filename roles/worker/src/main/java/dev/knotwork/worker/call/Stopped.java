package dev.knotwork.worker.call;

import dev.knotwork.worker.core.HeapTrial;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;

/**
 * Unwinds code whose result nobody wants, or that must run again in another copy of its program. It is an {@code Error},
 * so that the usual handlers let it pass.
 */
public final class Stopped extends Error {
    private static final long serialVersionUID = 1;

    private Stopped() {
        super("The call was cancelled.", null, false, false);
    }

    /** Stops this thread's loop if its time has come, unless that could leave a class half made. */
    public static void ifUnwanted() {
        UserStrand strand = UserStrand.current();
        if (strand == null) {
            if (Orphans.includeThisThread()) {
                throw new Stopped();
            }
            return;
        }
        HeapTrial.throwIfPressing(strand.frame);
        strand.stopIfAheadOfFork();
        if (isDue(strand)) {
            throw in(strand);
        }
        strand.giveWayIfAsked();
    }

    /** Whether a strand is to stop where it is about to park. */
    static boolean isDueAtWait(UserStrand strand) {
        return isDue(strand) || strand.isAheadOfFork();
    }

    private static boolean isDue(UserStrand strand) {
        return strand.initializers == 0
                && (strand.isToStop() || strand.isInSpoiledProgram() || strand.isInUnreachedItem());
    }

    static Stopped in(UserStrand strand) {
        LoadedProgram copy = strand.copy();
        // What a lock guards may be half made, and a condition would pass its lock to a thread that has gone.
        if (copy != null
                && ((strand.isToStop() && strand.locks > strand.callersLocks)
                        || LockSupport.getBlocker(Thread.currentThread()) instanceof Condition)) {
            copy.spoil();
        }
        return strand.tainted(new Stopped());
    }
}
