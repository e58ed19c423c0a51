package dev.knotwork.driver;

import dev.knotwork.values.Parking;
import java.lang.reflect.Method;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Lets the JVM end a program by its own rules, and holds it at the last moment, so that the run can be closed.
 *
 * <p>The JVM itself waits for the last thread that is no daemon, handles signals and runs the program's hooks. The run
 * stays open through all that. It ends where plain Java would halt: in the last of the JDK's own hooks, which follow the
 * program's, or at {@code Runtime.halt}.
 */
public final class Shutdown {
    public enum Cause {
        /** The last thread that is no daemon has ended. */
        FINISHED,
        /** By {@code exit} or {@code halt}. */
        EXITED,
        /** By Ctrl-C or another signal. */
        SIGNALLED
    }

    /**
     * How the program ended.
     *
     * @param status empty after a signal, or an exit that was called by reflection
     */
    public record Ending(Cause cause, OptionalInt status) {
        public boolean isSuccess() {
            return status.equals(OptionalInt.of(0));
        }

        public boolean isFailure() {
            return status.orElse(0) != 0;
        }
    }

    private static final int LAST_SLOT = 9;

    /** Closing could wait for ever for a lock that one of the program's threads holds, such as that of standard error. */
    private static final long MOST_SECONDS = 120;

    private final ThreadLocal<OptionalInt> requested = ThreadLocal.withInitial(OptionalInt::empty);
    private final CompletableFuture<Ending> ending = new CompletableFuture<>();
    private final CompletableFuture<OptionalInt> closed = new CompletableFuture<>();

    /** @param ofMain the exit status if the program just finishes */
    public void install(IntSupplier ofMain) {
        try {
            Method add = Class.forName("java.lang.Shutdown")
                    .getDeclaredMethod("add", int.class, boolean.class, Runnable.class);
            add.setAccessible(true);
            add.invoke(null, LAST_SLOT, false, (Runnable) () -> end(endingOnThisThread(ofMain)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot wait for the program's end", e);
        }
    }

    /** The JDK's hooks run on the thread that has begun the shutdown. */
    private Ending endingOnThisThread(IntSupplier ofMain) {
        String thread = Thread.currentThread().getName();
        OptionalInt status = requested.get();
        if (status.isEmpty() && thread.equals("DestroyJavaVM")) {
            return new Ending(Cause.FINISHED, OptionalInt.of(ofMain.getAsInt()));
        }
        return new Ending(
                status.isEmpty() && thread.matches("SIG\\w+ handler") ? Cause.SIGNALLED : Cause.EXITED, status);
    }

    /** Stands for {@code System.exit} and {@code Runtime.halt}, and never returns. */
    public void exit(int status, boolean halt) {
        if (halt) {
            end(new Ending(Cause.EXITED, OptionalInt.of(status)));
        } else {
            requested.set(OptionalInt.of(status));
            Runtime.getRuntime().exit(status);
        }
        while (true) {
            LockSupport.park();
            Thread.interrupted();
        }
    }

    /** Returns when plain Java would halt. The process then waits for {@link #proceed}. */
    public Ending await() {
        return Parking.join(ending);
    }

    /** @param status empty to keep that with which the JVM is exiting */
    public void proceed(OptionalInt status) {
        closed.complete(status);
    }

    private void end(Ending how) {
        ending.complete(how);
        OptionalInt status =
                Parking.join(closed.completeOnTimeout(Parking.join(ending).status, MOST_SECONDS, TimeUnit.SECONDS));
        if (status.isPresent() || how.status.isPresent()) {
            Runtime.getRuntime().halt(status.orElseGet(how.status::getAsInt));
        }
    }
}
