package dev.knotwork.driver;

import dev.knotwork.KnotworkException;
import dev.knotwork.client.Blocking;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plain Java has no wait for the cluster that an interrupt could end. */
final class Interrupts {
    private Interrupts() {}

    /**
     * Makes a request until no interrupt has ended it, and leaves the thread's flag set if it ever was.
     *
     * @param mayBeNoticed whether the code that is waited for could have seen the flag. The interrupt is then an error.
     */
    static @Nullable Object despite(BooleanSupplier mayBeNoticed, Supplier<@Nullable Object> request) {
        boolean interrupted = false;
        try {
            while (true) {
                if (Thread.interrupted()) {
                    interrupted = true;
                    if (mayBeNoticed.getAsBoolean()) {
                        throw Blocking.interrupted(new InterruptedException());
                    }
                }
                try {
                    return request.get();
                } catch (KnotworkException e) {
                    if (!(e.getCause() instanceof InterruptedException)
                            || !Thread.currentThread().isInterrupted()) {
                        throw e;
                    }
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
