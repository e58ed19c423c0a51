package dev.knotwork.worker.slot;

import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.restart.Restart;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Stops code that still computes although nobody wants its result, as after a cancel.
 *
 * <p>Most such calls end by themselves, or fail at their next call, and stopping one makes the JIT compile the
 * programs again. So each gets a moment first. Then the program's loops and recursions begin to check ({@link
 * StopCheck}), and so do its waits. What passes no check, such as a loop in the JDK or in native code, ends with the
 * worker's JVM.
 *
 * <p>Code in a spoiled copy of a program is stopped in the same way. So is an item of a {@code map} that comes after one
 * that threw, and a body that may be waiting for a thread that was refused.
 */
public final class UnwantedCalls {
    /** These count calls of {@link #look}, so that a pause of the whole worker does not count against a call. */
    private static final int LOOKS_TO_STOP = 15;

    private static final int LOOKS_TO_STOP_IF_DEAR = 300;

    /** These count from the stop, and only while it is on a slot. */
    private static final int LOOKS_TO_RESTART = 25;

    private final Slots slots;
    private final DeadlockedCalls deadlocked;
    private Map<Attempt, Integer> looks = new HashMap<>();

    public UnwantedCalls(Slots slots) {
        this.slots = slots;
        deadlocked = new DeadlockedCalls(slots);
    }

    /** Call it ten times a second, on the scheduler's thread. */
    public void look() {
        Map<Attempt, Integer> seen = new HashMap<>();
        boolean needsChecks = slots.givingWay.look();
        for (Strand strand : slots.carried()) {
            boolean isDue = isDue(strand, true, seen);
            if (strand.lookAtItem() || strand.isAheadOfFork() || isDue) {
                needsChecks = true;
                strand.nudge();
            }
        }
        for (Strand strand : slots.blocked) {
            boolean isDue = isDue(strand, false, seen);
            if (strand.lookAtItem() || strand.isInSpoiledProgram() || isDue) {
                strand.nudge();
            }
        }
        looks = seen;
        StopCheck.enable(needsChecks);
        deadlocked.look();
    }

    /** Counts a look at a strand, and returns whether it is to stop. */
    private boolean isDue(Strand strand, boolean isOnSlot, Map<Attempt, Integer> seen) {
        Attempt attempt = strand.frame;
        boolean unwanted = attempt.isUnwanted();
        if (!unwanted && !strand.isInSpoiledProgram() && !strand.isSuspect()) {
            return false;
        }
        // An open run may well need the class later, and would only begin its initializer again.
        if (strand.isInInitializer() && !strand.lane.closed) {
            return false;
        }
        int count = looks.getOrDefault(attempt, 0) + (isOnSlot || !attempt.mustStop() ? 1 : 0);
        if (attempt.mustStop()) {
            Optional.ofNullable(attempt.inputsIfAny()).ifPresent(CallInputs::killProcesses);
            if (unwanted && isOnSlot && count >= LOOKS_TO_RESTART) {
                Restart.after(Restart.PLANNED);
            }
            seen.merge(attempt, count, Math::max);
            return true;
        }
        boolean mayGoOn = count < LOOKS_TO_STOP
                || (unwanted
                        && count < LOOKS_TO_STOP_IF_DEAR
                        && !strand.isInSpoiledProgram()
                        && strand.isDearToStop(slots.blocked));
        if (!mayGoOn && unwanted) {
            attempt.stop();
            looks.remove(attempt);
            seen.remove(attempt);
            return true;
        }
        seen.put(attempt, count);
        if (!mayGoOn) {
            strand.stopSuspect();
        }
        return !mayGoOn;
    }
}
