package dev.knotwork.guard.runtime;

import org.jspecify.annotations.Nullable;

/** Tells a worker of the writes to shared state that {@link Rules} allows, such as those that fill a library's cache. */
public final class CacheWrites {
    private static volatile @Nullable Runnable listener;

    private CacheWrites() {}

    /** Sets the JVM's one listener, which is called on the writing thread before the write. */
    public static void listen(Runnable beforeWrite) {
        listener = beforeWrite;
    }

    static void before() {
        Runnable told = listener;
        if (told != null) {
            told.run();
        }
    }
}
