package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Calls on their way from users' threads to the loop's {@link Jobs}. Once the run has ended, each fails as it arrives. */
final class Arrivals {
    private final Loop loop;
    private final Jobs jobs;

    /** Callers block until accepted, or come through a {@link SendWindow}, which bounds this. */
    private final Queue<Submission> calls = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean waking = new AtomicBoolean();
    private volatile @Nullable KnotworkException ended;

    Arrivals(Loop loop, Jobs jobs) {
        this.loop = loop;
        this.jobs = jobs;
    }

    /** Any thread. */
    void add(Submission call) {
        calls.add(call);
        KnotworkException why = ended;
        if (why != null) {
            failAll(why);
        } else if (!waking.get() && waking.compareAndSet(false, true)) {
            loop.execute(() -> waking.set(false));
        }
    }

    /** Any thread. */
    boolean isEmpty() {
        return calls.isEmpty();
    }

    void handOver(long now) {
        for (Submission call; (call = calls.poll()) != null; ) {
            call.since = now;
            jobs.add(call);
        }
        KnotworkException why = ended;
        if (why != null) {
            jobs.failAll(why);
        }
    }

    /** Fails every call, now and from now on. The first reason stands. */
    void end(KnotworkException why) {
        if (ended == null) {
            ended = why;
            jobs.failAll(why);
            failAll(why);
        }
    }

    private void failAll(KnotworkException why) {
        for (Submission call; (call = calls.poll()) != null; ) {
            call.fail(why);
        }
    }
}
