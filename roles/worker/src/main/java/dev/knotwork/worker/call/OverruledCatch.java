package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.call.Outcomes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Says why a function fails with a callee's exception that it has caught. */
final class OverruledCatch {
    private static final String WHY =
            " caught this exception, and fails with it anyway. Another try might not meet it, so"
                    + " a fallback from it cannot be saved. That holds for an Error, a timeout, an interrupt and an"
                    + " SQLException. It holds for an IOException or an AssertionError only if the function that threw it"
                    + " accepts its first answer, or used a file, a socket, a process or native code through a listed class."
                    + " Catch it in main, or parse the data in a function that does nothing else.";

    private OverruledCatch() {}

    /**
     * Adds the reason to the failure as a suppressed exception, once. Knotwork's own errors give their reasons.
     *
     * @param thrown what the body has ended in, or null if it has returned
     */
    static void explain(String function, @Nullable Throwable thrown, @Nullable Throwable failure) {
        if (failure != null
                && !(failure instanceof KnotworkException
                        || failure instanceof VirtualMachineError
                        || failure instanceof Stopped)
                && (thrown == null || !Outcomes.isCircumstance(thrown))
                && Arrays.stream(failure.getSuppressed()).noneMatch(OverruledCatch::isReason)) {
            KnotworkException reason = new KnotworkException(function + WHY);
            reason.setStackTrace(new StackTraceElement[0]);
            failure.addSuppressed(reason);
        }
    }

    private static boolean isReason(Throwable suppressed) {
        return suppressed instanceof KnotworkException
                && String.valueOf(suppressed.getMessage()).endsWith(WHY);
    }
}
