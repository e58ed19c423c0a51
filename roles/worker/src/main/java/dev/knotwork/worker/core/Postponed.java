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
import org.jspecify.annotations.Nullable;

/**
 * One run's calls that were granted but not begun, because they hold much memory while they wait and there was none.
 *
 * <p>A postponed call gives its claim back, so a waiter on another worker is granted it and never depends on this
 * worker's memory. It is claimed again once there is room. Every other time the choice is random: neighbours in a
 * {@code map} tend to wait for the same child, and a memory full of them would leave the slots idle.
 *
 * <p>The memory may be held by the very parents that wait for a postponed call. So when nothing else here moves, a
 * call whose parent has no other under way begins whatever the memory, as it would in plain Java. That is done at once
 * if a holder on this worker is known to wait for it. A holder elsewhere is not known, so any other such call begins
 * after a delay that doubles for as long as no call ends.
 */
final class Postponed {
    /** For each slot. It is many, so that the random choice reaches beyond one neighbourhood. */
    private static final int MOST = 512;

    private static final long FIRST_DELAY_NANOS = 1_000_000_000;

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
    private long forcedAt;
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

    /** Whether no more calls should be opened from parents at this depth. */
    boolean isFull(int parentDepth) {
        return size() >= most && parentDepth < Math.max(1, depth);
    }

    /** Takes an attempt that has not begun, and that would hold about so many bytes. */
    void add(Attempt attempt, long bytes) {
        if (size() == 0) {
            forcedAt = outbox.now;
        }
        bytesEach = bytes;
        depth = attempt.depth;
        Call call = attempt.call;
        if (call == null) {
            lambdas.add(attempt);
            return;
        }
        run.use(-Attempt.BYTES);
        call.frame = null;
        call.become(State.POSTPONED, run);
        outbox.send(new KeyMessage.Release(call.key(), call.crashes), run);
        (attempt.isNested() ? nested : others).add(call);
    }

    /** Starts as many as there is room for, beside so many attempts that are on their way to a slot. */
    void resume(int underWay) {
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

    /** For when nothing of the run is moving here: begins one call that a parent cannot do without. */
    void force() {
        if (run.callEndedAt > forcedAt) {
            forcedAt = run.callEndedAt;
            delay = FIRST_DELAY_NANOS;
        }
        Call chosen = deepestNeeded(nested);
        if (chosen == null && outbox.now >= forcedAt + delay) {
            forcedAt = outbox.now;
            delay *= 2;
            // What seems to be held may be garbage, and an idle worker would never collect it.
            FullCollections.request(FullCollections.Reason.HELD_UP_RUN);
            chosen = deepestNeeded(others);
        }
        if (chosen != null) {
            chosen.forced = true;
            claim(chosen);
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
    }

    private void claim(Call call) {
        if (call.state == State.POSTPONED) {
            call.become(State.ASKED, Objects.requireNonNull(call.waiters).frame.run);
            outbox.claim(call);
        }
    }

    private static @Nullable Call deepestNeeded(Iterable<Call> calls) {
        Map<Attempt, Boolean> stuck = new HashMap<>();
        Call deepest = null;
        int deepestDepth = -1;
        for (Call call : calls) {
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
