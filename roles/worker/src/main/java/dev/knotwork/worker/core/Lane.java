package dev.knotwork.worker.core;

import dev.knotwork.protocol.WorkMessage;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run's work that needs only a slot. Slots share their time between users, and then between lanes. A <em>step</em> is one stay on a
 * slot, from a start or a wake-up to the next wait.
 */
public interface Lane {
    /** @param awaited a thread waits for this frame alone, so it goes before the others */
    void start(Attempt frame, boolean awaited);

    /** The same for some rows. */
    default void start(Grants grants, boolean awaited) {
        for (Attempt frame : grants.attempts()) {
            start(frame, awaited);
        }
    }

    /** How many rows may wait behind each other on one slot. */
    default int rowsAtOnce() {
        return Grants.MOST;
    }

    /** Takes a request's answer for a slot to {@linkplain Answers hand over}, if that pays. Returns whether it has. */
    default boolean handsOver(Request request, Outcome outcome) {
        return false;
    }

    /** Takes back the frame of a call whose body has not begun, if there is one. */
    @Nullable
    Attempt takeBack();

    /** Takes back those of such frames that are chosen. It looks at every one. */
    default List<Attempt> takeBack(Predicate<Attempt> chosen) {
        return List.of();
    }

    /** The frames whose steps were on slots a moment ago. */
    default List<Attempt> onSlots() {
        return List.of();
    }

    /** See {@link LostSteps#countUpTo}. */
    default int lostStepsUpTo(int rank, int most) {
        return 0;
    }

    /** Every slot is stuck, so the steps that these frames need next are to have a reserve. */
    default void promote(Set<Attempt> due) {}

    /** What the lane is doing now, and its totals. */
    Load load();

    /**
     * @param ready steps that wait for a slot
     * @param unstarted those of them that {@link #takeBack} could return
     * @param running steps on a slot
     * @param blocked threads that wait for something other than a call, such as a lock or a download
     */
    record Load(int ready, int unstarted, int running, int blocked, long steps, long nanos) {}

    /**
     * Says how much delay it may trade for cheaper hand-offs. With no patience, the scheduler wants a turn as soon as a
     * frame has something to tell.
     */
    void pace(long patience, long stepNanos, int ready);

    /**
     * How many more attempts may begin that hold so many bytes each while they wait. Any thread may ask.
     *
     * @param nested they are wanted by attempts that hold memory already
     */
    default int admissible(long bytesEach, boolean nested) {
        return Integer.MAX_VALUE;
    }

    /** The deepest of its open attempts that hold much memory while they wait. */
    default @Nullable Attempt deepestHolder() {
        return null;
    }

    /** How many of its steps have been on their slots for long. */
    default int longSteps() {
        return 0;
    }

    /** How large the stacks of its threads have lately been while they waited. */
    default int stackBytes() {
        return 0;
    }

    /** Says whose share its time comes out of. It is called before anything is started, and may be again. */
    default void drawOn(WorkMessage.Share share) {}

    /** The run is over. Its frames still drain. */
    void close();

    /** An attempt has run out of memory. Returns whether it may do better here, once calls like it are held back. */
    default boolean isCrowdedOut(Attempt frame) {
        return false;
    }
}
