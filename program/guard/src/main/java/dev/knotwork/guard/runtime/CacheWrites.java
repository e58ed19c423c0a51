package dev.knotwork.guard.runtime;

import org.jspecify.annotations.Nullable;

/** Tells a worker of the writes to shared state that {@link Rules} allows, such as those that fill a library's cache. */
public final class CacheWrites {
    private static volatile @Nullable Runnable listener;

    private static volatile Runnable hitListener = () -> {};

    private CacheWrites() {}

    /** Sets the JVM's one listener that is called when a checked cache gives a call what another has loaded. */
    public static void listenForHits(Runnable onHit) {
        hitListener = onHit;
    }

    static void hit() {
        hitListener.run();
    }

    /** Sets the JVM's one listener, which is called on the writing thread before the write. */
    public static void listen(Runnable beforeWrite) {
        listener = beforeWrite;
    }

    /**
     * An item that has been stopped may be about to store what it does in place of that. It is stopped again, unless it
     * has written to a cache before, and so may have something to take back.
     */
    static void before() {
        Scope scope = Scope.current();
        if (scope != null && scope.kind() == Scope.Kind.TRIAL && !scope.hasWrittenCache) {
            Refusal stop = scope.refusal();
            if (stop != null) {
                throw stop;
            }
            scope.hasWrittenCache = true;
        }
        Runnable told = listener;
        if (told != null) {
            told.run();
        }
    }
}
