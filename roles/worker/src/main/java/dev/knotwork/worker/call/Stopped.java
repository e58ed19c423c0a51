package dev.knotwork.worker.call;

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

    /** Stops this thread's loop if its time has come, unless that could leave a class or what a lock guards half made. */
    public static void ifUnwanted() {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.stopIfAheadOfFork();
        }
        if (strand != null
                && strand.initializers == 0
                && (strand.isInSpoiledProgram() || (strand.frame.mustStop() && strand.locks <= strand.callersLocks))) {
            throw in(strand);
        }
    }

    /** Whether a strand is to stop where it is about to park. A sleep is the only wait that has no blocker. */
    static boolean isDueAtWait(UserStrand strand) {
        return strand.initializers == 0
                && (strand.isInSpoiledProgram()
                        || strand.isAheadOfFork()
                        || (strand.frame.mustStop() && LockSupport.getBlocker(Thread.currentThread()) == null));
    }

    static Stopped in(UserStrand strand) {
        return strand.tainted(new Stopped());
    }
}
