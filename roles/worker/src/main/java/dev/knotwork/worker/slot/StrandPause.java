package dev.knotwork.worker.slot;

import dev.knotwork.worker.core.Pause;
import java.util.function.Consumer;

/** A strand's wait for memory. */
final class StrandPause extends Pause implements Strand.Awaited {
    private final Consumer<Boolean> wake;
    private final boolean holdsLock;
    private final Strand strand;
    private boolean forced;
    private volatile boolean over;

    /** @param wake is told whether it is to go on whatever the memory */
    StrandPause(Strand strand, long held, long growth, Consumer<Boolean> wake) {
        super(strand.frame, held, growth);
        this.strand = strand;
        this.wake = wake;
        holdsLock = strand.holdsLock();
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
    protected boolean holdsLock() {
        return holdsLock;
    }

    @Override
    protected boolean isWithdrawn() {
        return strand.isWithdrawn() || strand.isAheadOfFork() || strand.isInSpoiledProgram();
    }

    @Override
    protected void end(boolean isForced) {
        forced = isForced;
        over = true;
        wake.accept(isForced);
    }
}
