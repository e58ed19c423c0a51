package dev.knotwork.client;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Parking;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Brings what happened on another thread to the caller's. */
public final class Blocking {
    /** The only thread that may go on, once the process is ending. */
    private static volatile @Nullable Thread closer;

    private Blocking() {}

    /** From now on no other thread of this process comes back from a wait for the cluster, with a result or a failure. */
    public static void holdOtherThreads() {
        closer = Thread.currentThread();
    }

    /** A future like this one, but one whose failure never comes if this thread is held by then. */
    static <T> CompletableFuture<T> unlessHeld(CompletableFuture<T> future) {
        Thread asker = Thread.currentThread();
        return future.exceptionallyCompose(_ -> isHeld(asker) ? new CompletableFuture<>() : future);
    }

    private static boolean isHeld(Thread thread) {
        Thread free = closer;
        return free != null && !free.equals(thread);
    }

    static void stayIfHeld() {
        while (isHeld(Thread.currentThread())) {
            Thread.interrupted();
            LockSupport.park();
        }
    }

    /** Waits for a future that the loop completes. A failure is made anew, so that its trace shows the caller. */
    static <T extends @Nullable Object> T get(CompletableFuture<T> future) {
        try {
            Parking.await(future);
            return Parking.join(future);
        } catch (InterruptedException e) {
            throw interrupted(e);
        } catch (CompletionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            String message = String.valueOf(cause.getMessage());
            throw cause instanceof BusyException ? new BusyException(message) : new KnotworkException(message);
        } finally {
            stayIfHeld();
        }
    }

    public static KnotworkException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new KnotworkException("Interrupted while waiting for the cluster. Accepted calls still finish.", cause);
    }

    /** Throws it as it is, checked or not, as the call would have on this machine. */
    @SuppressWarnings("unchecked")
    public static <T extends Throwable> RuntimeException rethrow(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
