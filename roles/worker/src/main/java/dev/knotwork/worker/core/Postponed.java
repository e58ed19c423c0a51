package dev.knotwork.worker.core;

import dev.knotwork.protocol.FullCollections;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.worker.core.Call.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's calls that were granted but not begun, because they hold much memory while they wait and there was none.
 *
 * <p>A postponed call gives its claim back, so a waiter on another worker is granted it and never depends on this
 * worker's memory. It is claimed again once there is room. Every other time the choice is random: neighbours in a
 * {@code map} tend to wait for the same child, and a memory full of them would leave the slots idle.
 *
 * <p>The memory may be held by the very parents that wait for a postponed call, or for a {@link Pause}. {@link DueWork}
 * keeps those going. It cannot see what a thread waits for if that is a future or a permit, so while such threads wait
 * and nothing moves, something begins now and then whatever the memory.
 */
final class Postponed {
    /** For each slot. It is many, so that the random choice reaches beyond one neighbourhood. */
    private static final int MOST = 512;

    private static final long SWEEP_NANOS = 100_000_000;
    private static final long FIRST_DELAY_NANOS = 1_000_000_000;
    private static final long LONGEST_DELAY_NANOS = 8_000_000_000L;

    final Pauses pauses = new Pauses();

    private final Run run;
    private final Outbox outbox;
    private final int most;
    private final SplittableRandom random;

    /** Calls that a holder on this worker waits for, directly or not. They go first, and the latest first. */
    private final ArrayDeque<Call> nested = new ArrayDeque<>();

    private final List<Call> others = new ArrayList<>();

    /** Clients' lambdas, which have no claim. */
    private final ArrayDeque<Attempt> lambdas = new ArrayDeque<>();

    private long bytesEach;
    private int depth;
    private boolean oldestNext;
    private long sweepAt;
    private long movedAt;
    private long delay = FIRST_DELAY_NANOS;

    Postponed(Run run, Outbox outbox, int slots) {
        this.run = run;
        this.outbox = outbox;
        most = MOST * slots;
        random = new SplittableRandom(run.id);
    }

    /** It may count calls that nobody wants any more. */
    int size() {
        return nested.size() + others.size() + lambdas.size();
    }

    /** Whether nothing of the run waits for memory. */
    boolean isEmpty() {
        return size() == 0 && pauses.isEmpty();
    }

    /** Whether no more calls should be opened from parents at this depth. */
    boolean isFull(int parentDepth) {
        return size() >= most && parentDepth < Math.max(1, depth);
    }

    /** Takes an attempt that has not begun, and that would hold about so many bytes. */
    void add(Attempt attempt, long bytes) {
        if (isEmpty()) {
            movedAt = outbox.now;
        }
        bytesEach = bytes;
        depth = attempt.depth;
        Call call = attempt.call;
        if (call == null) {
            lambdas.add(attempt);
            return;
        }
        run.use(-attempt.bytes);
        call.frame = null;
        call.become(State.POSTPONED, run);
        outbox.send(new KeyMessage.Release(call.key(), call.crashes), run);
        (attempt.isNested() ? nested : others).add(call);
    }

    /** Starts as many as there is room for, beside so many steps that are on their way to a slot. */
    void resume(int steps) {
        if (outbox.now >= sweepAt) {
            sweepAt = outbox.now + SWEEP_NANOS;
            nested.removeIf(call -> call.state != State.POSTPONED);
            others.removeIf(call -> call.state != State.POSTPONED);
            pauses.sweep();
        }
        int underWay = pauses.resume(steps);
        int room = run.lane.admissible(bytesEach, true) - underWay;
        for (; room > 0 && !nested.isEmpty(); room--, underWay++) {
            claim(nested.removeLast());
        }
        room = run.lane.admissible(bytesEach, false) - underWay;
        for (; room > 0 && !lambdas.isEmpty(); room--) {
            run.lane.start(lambdas.remove(), false);
        }
        for (; room > 0 && !others.isEmpty(); room--) {
            oldestNext = !oldestNext;
            claim(others.remove(oldestNext ? 0 : random.nextInt(others.size())));
        }
    }

    /**
     * For when the run leaves slots idle for want of memory.
     *
     * @param blocked nothing of it is moving, and some of its threads wait for something other than a call
     */
    void heldUp(boolean blocked) {
        if (run.callEndedAt > movedAt) {
            delay = FIRST_DELAY_NANOS;
        }
        if (outbox.now < movedAt + delay) {
            return;
        }
        movedAt = outbox.now;
        delay = Math.min(2 * delay, LONGEST_DELAY_NANOS);
        // What seems to be held may be garbage, and an idle worker would never collect it.
        FullCollections.request(FullCollections.Reason.HELD_UP_RUN);
        if (blocked && !pauses.forceOldest()) {
            Call chosen = deepestNeeded();
            if (chosen != null) {
                force(chosen);
            }
        }
    }

    /** Begins a call whatever the memory, if it is postponed by any run. */
    void force(Call call) {
        if (call.state == State.POSTPONED) {
            call.forced = true;
            claim(call);
        }
    }

    /** Lets a frame do what plain Java would do next in it, whatever the memory. */
    void force(Attempt frame) {
        pauses.forceDue(frame);
        if (frame.call == null && lambdas.remove(frame)) {
            frame.forced = true;
            run.lane.start(frame, false);
        }
    }

    /** Takes a call for another worker to run. */
    @Nullable
    Call takeLast() {
        while (!others.isEmpty()) {
            Call call = others.removeLast();
            if (call.state == State.POSTPONED) {
                return call;
            }
        }
        return null;
    }

    /** The run is over. Another run may wait for any of these calls. */
    void close() {
        nested.forEach(this::claim);
        others.forEach(this::claim);
        lambdas.forEach(attempt -> run.lane.start(attempt, false));
        pauses.sweep();
    }

    private void claim(Call call) {
        if (call.state == State.POSTPONED) {
            call.become(State.ASKED, Objects.requireNonNull(call.waiters).frame.run);
            outbox.claim(call);
        }
    }

    private @Nullable Call deepestNeeded() {
        Map<Attempt, Boolean> stuck = new HashMap<>();
        Call deepest = null;
        int deepestDepth = -1;
        for (Call call : Stream.concat(nested.stream(), others.stream()).toList()) {
            Request waiter = call.state == State.POSTPONED ? call.waiters : null;
            for (; waiter != null; waiter = waiter.nextOfCall) {
                Attempt parent = waiter.frame;
                if (parent.depth > deepestDepth
                        && (parent.call != null || parent.holdsMemory())
                        && stuck.computeIfAbsent(parent, Postponed::hasNothingUnderWay)) {
                    deepest = call;
                    deepestDepth = parent.depth;
                }
            }
        }
        return deepest;
    }

    private static boolean hasNothingUnderWay(Attempt parent) {
        for (Request request = parent.requests; request != null; request = request.nextOfFrame) {
            if (Objects.requireNonNull(request.call).state != State.POSTPONED) {
                return false;
            }
        }
        return true;
    }
}
