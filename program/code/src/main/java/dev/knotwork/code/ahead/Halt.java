package dev.knotwork.code.ahead;

/** Unwinds the interpreter. */
@SuppressWarnings("StaticAssignmentOfThrowable") // They have no trace and no state.
final class Halt extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The program would throw here. That ends the path. */
    static final Halt THROWS = new Halt();

    /** The method that is being interpreted cannot be, so its caller skips it. */
    static final Halt UNSUPPORTED = new Halt();

    /** Too many steps have passed since the last call. */
    static final Halt TOO_LONG = new Halt();

    /** The pass is over. */
    static final Halt END = new Halt();

    private Halt() {
        super(null, null, false, false);
    }
}
