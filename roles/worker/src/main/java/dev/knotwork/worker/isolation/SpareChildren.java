package dev.knotwork.worker.isolation;

import dev.knotwork.protocol.ChildMessage.Preload;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.ChunkStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Child processes that are started before they are needed, because a start takes seconds on busy cores and sound calls
 * would wait for it. There are two, since one crashing call ends two children within moments: the one that it shares,
 * and the one in which it runs alone.
 *
 * <p>As a rule a call must be lost twice or more before it needs one, so they can wait until a run is under way. But
 * with only two workers the first loss is enough, and may come at any moment. One spare is then always kept.
 *
 * <p>Loading a program takes longer still, and costs too much to do for every run. So spares are told of functions only
 * once there is trouble. The next spare loads them at once, beside whoever is loading them already, and so the waits
 * do not add up.
 */
final class SpareChildren {
    private static final int SPARES = 2;

    /** A shorter run is over before a spare could help, and would only be slowed by its start. */
    private static final long AFTER_NANOS = 2_000_000_000L;

    /** They are stopped when no run has been open for this long. */
    private static final long IDLE_NANOS = 300_000_000_000L;

    /** After a spare has ended by itself, which others are likely to do too. */
    private static final long RETRY_NANOS = 10_000_000_000L;

    private static final long REFILL_NANOS = 5_000_000_000L;

    /** Functions of one program share most of the cost, so a few do for all. */
    private static final int MOST_PRELOADS = 32;

    private final Set<Preload> wanted = PinnedMap.newSet();
    private final ChunkStore chunks;
    private final List<String> command;
    private final int slots;
    private final ArrayDeque<ChildProcess> spares = new ArrayDeque<>();
    private long startAt = Long.MAX_VALUE;
    private long workedAt = System.nanoTime();
    private long retryAt = System.nanoTime();

    /** @param command empty for a worker that cannot have children */
    SpareChildren(List<String> command, int slots, ChunkStore chunks) {
        this.chunks = chunks;
        this.command = command;
        this.slots = slots;
    }

    /** The child that has had longest to start. It needs the CPU to load its program, so only the last is replaced at once. */
    ChildProcess take() {
        spares.removeIf(spare -> spare.ended.isDone());
        startAt = System.nanoTime() + REFILL_NANOS;
        while (spares.size() < SPARES) {
            spares.add(new ChildProcess(command, slots, chunks));
        }
        return spares.remove();
    }

    /** The spares are to load a function. Any thread may call it. */
    void expect(Preload function) {
        if (wanted.size() < MOST_PRELOADS) {
            wanted.add(function);
        }
    }

    /**
     * Passes the functions on. Call it about ten times a second.
     *
     * @param calm there has been no trouble lately, so there is CPU for the second spare too
     */
    void preload(boolean calm) {
        spares.stream().limit(calm ? SPARES : 1).forEach(spare -> spare.preload(wanted));
    }

    /** No run is open. A spare cannot unload a program, so one that has any is stopped. */
    void dropPrograms() {
        wanted.clear();
        for (ChildProcess spare : List.copyOf(spares)) {
            if (spare.hasPreloaded()) {
                spares.remove(spare);
                spare.kill();
            }
        }
    }

    boolean hasOneReady() {
        return spares.isEmpty() || spares.element().started.isDone();
    }

    /** Returns once a spare is ready, or has failed to start. */
    void awaitOne() {
        while (spares.size() < SPARES) {
            spares.add(new ChildProcess(command, slots, chunks));
        }
        spares.element()
                .started
                .copy()
                .completeOnTimeout(false, FailureTimes.CHILD_START_NANOS, TimeUnit.NANOSECONDS)
                .join();
    }

    /**
     * @param working some open run has executed a call here, so the worker itself is no longer loading its program
     * @param oneLossAway the next loss of a worker would send its calls to a child
     */
    void tick(boolean working, boolean oneLossAway) {
        long now = System.nanoTime();
        if (spares.removeIf(spare -> spare.ended.isDone())) {
            startAt = now + RETRY_NANOS;
            retryAt = startAt;
        }
        int least = oneLossAway && !command.isEmpty() ? 1 : 0;
        if (spares.size() < least && now - retryAt >= 0) {
            spares.add(new ChildProcess(command, slots, chunks));
        }
        if (!working || command.isEmpty()) {
            startAt = Long.MAX_VALUE;
            while (now - workedAt > IDLE_NANOS && spares.size() > least) {
                spares.remove().kill();
            }
            return;
        }
        workedAt = now;
        startAt = startAt == Long.MAX_VALUE ? now + AFTER_NANOS : startAt;
        // One at a time, to take little from the slots.
        if (now >= startAt && spares.size() < SPARES && spares.stream().allMatch(spare -> spare.started.isDone())) {
            spares.add(new ChildProcess(command, slots, chunks));
        }
    }
}
