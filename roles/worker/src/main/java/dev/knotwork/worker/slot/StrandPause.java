package dev.knotwork.worker.slot;

import dev.knotwork.worker.core.Pause;
import java.util.concurrent.locks.LockSupport;

/** The calling strand's wait for memory. */
final class StrandPause extends Pause implements Strand.Awaited {
    private final Thread thread = Thread.currentThread();
    private final Strand strand;
    private boolean forced;
    private volatile boolean over;

    StrandPause(Strand strand, long held, long growth) {
        super(strand.frame, held, growth);
        this.strand = strand;
    }

    boolean isForced() {
        return forced;
    }

    @Override
    public boolean hasHappened() {
        return over;
    }

    @Override
    protected boolean isDue() {
        return strand.isDue();
    }

    @Override
    protected boolean isWithdrawn() {
        return strand.isWithdrawn() || strand.isAheadOfFork() || strand.isInSpoiledProgram();
    }

    @Override
    protected void end(boolean isForced) {
        forced = isForced;
        over = true;
        LockSupport.unpark(thread);
    }
}
