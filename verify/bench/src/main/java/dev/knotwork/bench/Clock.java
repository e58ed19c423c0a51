package dev.knotwork.bench;

/** Lets a function say when it ran. It is listed in {@code META-INF/knotwork/caches}. */
final class Clock {
    private Clock() {}

    static long millis() {
        return System.currentTimeMillis();
    }
}
