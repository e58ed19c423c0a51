package dev.knotwork.worker.call;

import dev.knotwork.code.inputs.Tenure;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.Parking;
import dev.knotwork.worker.core.Attempt;
import java.util.concurrent.CompletableFuture;

/** Holds a strand back from the outside while another copy of its call may be the one that counts. */
final class TenureWait {
    /** Only the holder is answered, and a question can be lost. */
    private static final long ASK_MILLIS = 200;

    private TenureWait() {}

    static void await(UserStrand strand) {
        if (!holdsInTheEnd(strand, strand.frame)) {
            strand.frame.stop();
            throw Stopped.in(strand);
        }
    }

    /** Any thread may wait here. An interrupt is kept for the user's code. */
    static boolean holdsInTheEnd(UserStrand strand, Attempt frame) {
        Tenure tenure = frame.inputs().tenure;
        boolean interrupted = false;
        Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            while (!frame.isClosed() && !tenure.holds()) {
                CompletableFuture<?> renewal = tenure.renewal();
                long now = System.nanoTime();
                strand.post(scheduler -> scheduler.confirm(frame, now, tenure::heard));
                try {
                    Parking.await(renewal, ASK_MILLIS);
                } catch (InterruptedException _) {
                    interrupted = true;
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
            runtime.exit();
        }
        return !frame.isClosed();
    }
}
