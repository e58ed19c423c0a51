package dev.knotwork.worker.call;

import dev.knotwork.code.inputs.Faults;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.restart.Restart;
import org.jspecify.annotations.Nullable;

/**
 * Says when a program must be loaded afresh, because a call has failed since one of its initializers did. The JVM would
 * keep that class broken. The run that met the failure waits a little, or each of its calls would load the program.
 */
final class Reload {
    private static final long SAME_RUN_NANOS = 5_000_000_000L;

    private record Failure(long run, long nanos) {}

    private volatile @Nullable Failure first;

    /** Takes note of what ended a body. */
    void after(Faults faults, Throwable thrown, UserStrand strand) {
        if (Faults.hasBrokenJdk(thrown)) {
            Restart.after(Restart.PLANNED);
        }
        if (first == null && faults.isSpoiled() && (strand.taint != null || Outcomes.isCircumstance(thrown))) {
            first = new Failure(strand.frame.runId(), System.nanoTime());
        }
    }

    boolean isDue(long run) {
        Failure failure = first;
        return failure != null && (failure.run != run || System.nanoTime() - failure.nanos > SAME_RUN_NANOS);
    }
}
