package dev.knotwork.worker.call;

import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.DoorPermits;
import dev.knotwork.worker.slot.Strand;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A strand's share of a door's {@code atOnce}. It has one while it runs the door's own code or a lambda of that, and none
 * while it waits for a call. A holder of a lock keeps its own, since those with the others may wait for that lock, and runs its callees itself.
 */
final class Permit implements DoorPermits.Taker, Strand.Awaited {
    private final DoorPermits.Door door;
    private final DoorPermits permits;
    private final UserStrand strand;
    private final Attempt frame;
    private final Thread thread = Thread.currentThread();
    private volatile boolean isWoken;

    private Permit(DoorPermits.Door door, DoorPermits permits, UserStrand strand) {
        this.door = door;
        this.permits = permits;
        this.strand = strand;
        frame = strand.frame;
    }

    /** Waits for one, if the strand's function needs one. If its attempt is abandoned meanwhile, it returns without. */
    static void take(UserStrand strand) {
        Function function = strand.function;
        DoorPermits.Door door = function == null ? null : function.door;
        DoorPermits permits = door == null ? null : strand.lane.permits();
        if (door == null
                || permits == null
                || strand.frame.isClosed()
                || (strand.permit != null && strand.permit.door.equals(door))) {
            return;
        }
        Permit permit = new Permit(door, permits, strand);
        strand.permit = permit;
        strand.lane.postAtOnce(strand.slotIndex, _ -> permits.take(permit));
        strand.await(permit);
    }

    /**
     * Comes between {@link #take} and the door's own code, which must not go on without one. A holder of a lock has kept its own, and
     * an initializer runs to its end.
     */
    static void stopIfAbandoned(UserStrand strand) {
        Function function = strand.function;
        if (function != null
                && function.door != null
                && strand.frame.isClosed()
                && !strand.holdsLock()
                && strand.initializers == 0) {
            throw Stopped.in(strand);
        }
    }

    /** Gives back the one that it has taken since it had this one, or none. */
    static void giveBack(UserStrand strand, @Nullable Permit before) {
        Permit permit = strand.permit;
        if (permit != null && permit != before) {
            strand.permit = before;
            strand.lane.postAtOnce(strand.slotIndex, _ -> permit.permits.giveBack(permit));
        }
    }

    /** {@link #take} must follow the wait. */
    static void beforeWaiting(UserStrand strand) {
        if (strand.permit != null && !strand.holdsLock()) {
            giveBack(strand, null);
        }
    }

    /** Waits for another strand, which may need its permit first. */
    static void await(UserStrand strand, Strand.Awaited awaited) {
        if (!awaited.hasHappened()) {
            beforeWaiting(strand);
        }
        strand.await(awaited);
        take(strand);
    }

    /** Whether it is held, and is for the same door as one that is awaited. */
    boolean standsInWayOf(Permit awaited) {
        return isWoken && door.name().equals(awaited.door.name());
    }

    @Override
    public boolean isLeftBehind() {
        return strand.isLeftBehind();
    }

    @Override
    public DoorPermits.Door door() {
        return door;
    }

    @Override
    public Attempt frame() {
        return frame;
    }

    @Override
    public void wake() {
        isWoken = true;
        LockSupport.unpark(thread);
    }

    @Override
    public boolean hasHappened() {
        return isWoken;
    }
}
