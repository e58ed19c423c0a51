package dev.knotwork.worker.slot;

import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.restart.Restart;
import java.util.HashMap;
import java.util.Map;

/**
 * Stops code that still computes although nobody wants its result, as after a cancel.
 *
 * <p>Most such calls end by themselves, or fail at their next call, and stopping one makes the JIT compile the
 * programs again. So each gets a moment first. Then the program's loops and recursions begin to check ({@link
 * StopCheck}), and so does a sleep. What passes no check, such as a loop in the JDK or in native code, ends with the
 * worker's JVM.
 *
 * <p>Code in a spoiled copy of a program is stopped in the same way, and also where it waits, since what it waits for
 * may never come.
 */
public final class UnwantedCalls {
    /** These count calls of {@link #look}, so that a pause of the whole worker does not count against a call. */
    private static final int LOOKS_TO_STOP = 15;

    private static final int LOOKS_TO_RESTART = 40;

    private final Slots slots;
    private final DeadlockedCalls deadlocked;
    private Map<Attempt, Integer> looks = Map.of();

    public UnwantedCalls(Slots slots) {
        this.slots = slots;
        deadlocked = new DeadlockedCalls(slots);
    }

    /** Call it ten times a second, on the scheduler's thread.  */
    public void look() {
        Map<Attempt, Integer> seen = new HashMap<>();
        boolean stopping = false;
        for (Strand strand : slots.carried()) {
            if (strand.isAheadOfFork()) {
                stopping = true;
                strand.nudge();
            }
            Attempt attempt = strand.frame;
            boolean unwanted = attempt.isUnwanted();
            if (!unwanted && !strand.isInSpoiledProgram()) {
                continue;
            }
            // An open run may well need the class later, and would only begin its initializer again.
            if (strand.isInInitializer() && !strand.lane.closed) {
                continue;
            }
            int count = looks.getOrDefault(attempt, 0) + 1;
            count = attempt.mustStop() ? count : Math.min(count, LOOKS_TO_STOP);
            seen.put(attempt, count);
            if (count >= LOOKS_TO_STOP) {
                stopping = true;
                if (unwanted) {
                    if (count >= LOOKS_TO_RESTART) {
                        Restart.after(Restart.PLANNED);
                    }
                    attempt.stop();
                }
                strand.nudge();
            }
        }
        slots.blocked.stream().filter(Strand::isInSpoiledProgram).forEach(Strand::nudge);
        looks = seen;
        StopCheck.enable(stopping);
        deadlocked.look();
    }
}
