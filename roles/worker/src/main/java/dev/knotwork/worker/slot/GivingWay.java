package dev.knotwork.worker.slot;

import dev.knotwork.worker.core.Attempt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Takes reserves back from work that may never end, when the call that plain Java would be in cannot go on without one.
 * A strand that is asked leaves its slot at its next check or sleep, and later goes on from there.
 *
 * <p>Due work may be ready, and find every reserve taken. Or it may be blocked, and the thread that has its lock, or is
 * next in line for it, may be ready and have no slot. Nothing says which thread that is, so all the work that has begun
 * then takes turns on the open reserves. Only the scheduler's thread uses this class.
 */
final class GivingWay {
    /** For so many calls of {@link #look}, a frame still counts as due. */
    private static final int LOOKS_DUE = 15;

    /** Due work that has been blocked for fewer {@linkplain Slots#looksAtRest spans} will probably go on by itself. */
    private static final int SPANS_BLOCKED = 2;

    /** A step that is due has been named so by this time. */
    private static final long NAMED_NANOS = 3_000_000_000L;

    /** A turn lasts this long while a strand waits that has not had one. */
    private static final long FIRST_TURN_NANOS = 50_000_000;

    /** Later turns grow with the wait, because each costs the programs their compiled code. */
    private static final long LATER_TURN_NANOS = 1_000_000_000;

    private static final long GROWTH_PER_SPAN_NANOS = 25_000_000;

    private final Slots slots;
    private final Map<Attempt, Long> dueUntil = new HashMap<>();
    private List<Strand> asked = List.of();
    private long looks;

    GivingWay(Slots slots) {
        this.slots = slots;
    }

    void noteDue(Set<Attempt> frames) {
        frames.forEach(frame -> dueUntil.put(frame, looks + LOOKS_DUE));
    }

    /** Call it ten times a second. Returns whether it has asked any strand, which needs the checks to be on. */
    boolean look() {
        looks++;
        dueUntil.values().removeIf(until -> looks > until);
        asked.forEach(strand -> strand.isToGiveWay = false);
        asked = dueUntil.isEmpty() ? List.of() : choose();
        for (Strand strand : asked) {
            strand.isToGiveWay = true;
            strand.nudge();
        }
        return !asked.isEmpty();
    }

    private List<Strand> choose() {
        if (slots.anyLane(RunLane::hasDue)) {
            List<Strand> early = holding(Slots.FIRST_RESERVES, NAMED_NANOS, strand -> !isDue(strand));
            if (!early.isEmpty()) {
                return early;
            }
        }
        int spans = slots.blocked.stream()
                .filter(this::isDue)
                .mapToInt(slots::looksAtRest)
                .max()
                .orElse(0);
        if (spans < SPANS_BLOCKED || !slots.anyLane(RunLane::hasBegunWork)) {
            return List.of();
        }
        long turn = slots.anyLane(RunLane::hasResumed)
                ? FIRST_TURN_NANOS
                : LATER_TURN_NANOS + spans * GROWTH_PER_SPAN_NANOS;
        return holding(Slots.OPEN_RESERVES, turn, _ -> true);
    }

    /** A thread cannot leave its slot from within an initializer. */
    private List<Strand> holding(int reserves, long nanos, Predicate<Strand> mayBeAsked) {
        return slots.stuckOnReserves(reserves, nanos).stream()
                .filter(strand -> !strand.isInInitializer() && mayBeAsked.test(strand))
                .toList();
    }

    private boolean isDue(Strand strand) {
        return dueUntil.containsKey(strand.frame) && strand.isDue();
    }
}
