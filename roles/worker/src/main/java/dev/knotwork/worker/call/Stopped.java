package dev.knotwork.worker.call;

/** Unwinds code whose result nobody wants. It is an {@code Error}, so that the usual handlers let it pass. */
public final class Stopped extends Error {
    private static final long serialVersionUID = 1;

    private Stopped() {
        super("The call was cancelled.", null, false, false);
    }

    /** Stops this thread's call if it is closed, unless that could leave a class or what a lock guards half made. */
    public static void ifUnwanted() {
        UserStrand strand = UserStrand.current();
        if (strand != null && strand.frame.mustStop() && strand.locks == 0 && strand.initializers == 0) {
            throw strand.tainted(new Stopped());
        }
    }
}
