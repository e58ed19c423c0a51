package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import java.util.Arrays;

/** Counts how top-level calls have fared under this leader. */
final class CallMeter {
    private static final double[] BOUNDS =
            Status.Calls.WAIT_SECONDS.stream().mapToDouble(bound -> bound).toArray();

    private final long[] waits = new long[BOUNDS.length + 1];
    private double waitSeconds;
    private long answered;
    private long thrown;
    private long failed;
    private long refused;

    /** A call that stopped to wait for its turn is made again, and counts then. */
    void answered(byte[] outcome, long waitNanos) {
        if (!Outcomes.isReturn(outcome)) {
            if (OutOfTurn.is(outcome)) {
                return;
            } else if (Outcomes.isFailure(outcome)) {
                failed++;
            } else {
                thrown++;
            }
        }
        double seconds = waitNanos * 1e-9;
        int bucket = 0;
        while (bucket < BOUNDS.length && seconds > BOUNDS[bucket]) {
            bucket++;
        }
        waits[bucket]++;
        waitSeconds += seconds;
        answered++;
    }

    void refused(int calls) {
        refused += calls;
    }

    Status.Calls totals() {
        return new Status.Calls(
                answered, thrown, failed, refused, Arrays.stream(waits).boxed().toList(), waitSeconds);
    }
}
