package dev.knotwork.worker.core;

/** Decides when a worker that was told to stop has waited long enough. */
final class Drain {
    /** Long enough to find another hub. After that the cluster is stopping too, and could save nothing. */
    private static final long UNLINKED_NANOS = 1_000_000_000;

    final Runnable then;
    private final long deadline;
    private long linkedAt;

    Drain(long now, long limitNanos, Runnable then) {
        this.then = then;
        deadline = now + limitNanos;
        linkedAt = now;
    }

    boolean isOver(long now, boolean linked, boolean empty) {
        linkedAt = linked ? now : linkedAt;
        return empty || now >= deadline || now - linkedAt >= UNLINKED_NANOS;
    }
}
