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
 * StopCheck}), and a sleep is interrupted. What passes no check, such as a loop in the JDK or in native code, ends
 * with the worker's JVM.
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
            Attempt attempt = strand.frame;
            if (!attempt.isUnwanted()) {
                continue;
            }
            int count = looks.getOrDefault(attempt, 0) + 1;
            seen.put(attempt, count);
            if (count >= LOOKS_TO_RESTART) {
                Restart.after(Restart.PLANNED);
            } else if (count >= LOOKS_TO_STOP) {
                stopping = true;
                attempt.stop();
                strand.interruptSleep();
            }
        }
        looks = seen;
        StopCheck.enable(stopping);
        deadlocked.look();
    }
}
