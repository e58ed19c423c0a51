package dev.knotwork.worker.core;

/** A thread of a begun attempt that could go on, but is likely to grow before it next waits, and there is no room. */
public abstract class Pause {
    final Attempt frame;

    /** How much it holds, and how much more it is likely to. */
    final long held;

    final long growth;

    boolean ended;

    protected Pause(Attempt frame, long held, long growth) {
        this.frame = frame;
        this.held = held;
        this.growth = growth;
    }

    /** Whether plain Java would be running its code now, if it were in its frame. */
    protected abstract boolean isDue();

    /** Whether other threads may be waiting for a lock of its thread's. */
    protected boolean holdsLock() {
        return false;
    }

    /** Whether it has only to unwind. */
    protected abstract boolean isWithdrawn();

    /** @param forced it is to go on whatever the memory. Otherwise it looks for room again. */
    protected abstract void end(boolean forced);
}
