package dev.knotwork.worker.core;

import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Ration;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.relay.Market;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one run's calls are on this worker's slots and which are next, so that they can start again without their
 * parents if it is lost. The quickest calls are not among {@link NextCalls}, and are found by way of their parents.
 */
final class Announcer {
    private static final long LOOK_NANOS = 10_000_000;

    /** A call is long once it has been on a slot for this long, or if others of its function have been. */
    static final long LONG_NANOS = 100_000_000;

    /** A parent is named if its calls are on the slots at looks this far apart. Most end sooner. */
    private static final long LASTING_NANOS = 30_000_000;

    private static final int MOST_PARENTS = 64;

    /** A member of the control group may miss a word, so the last is repeated too. */
    private static final int EMPTY_REPEATS = 4;

    /** The calls that may begin this soon must have been named as such. It covers a pause between turns, and a word's patience. */
    private static final long SOON_NANOS = 50_000_000;

    /** Words with large arguments beyond this rate wait for the next repeat, which replaces them. */
    private static final long BYTES_PER_SECOND = 1_000_000;

    /** A call that has yet to begin is named if it takes this long for each byte of large arguments. */
    private static final long NANOS_PER_BYTE = 10_000;

    final NextCalls next;
    private final Ration bytes = new Ration(BYTES_PER_SECOND);
    private final WorkerRun run;
    private final Outbox outbox;
    private final int slots;
    private final Map<Callee, Long> longUntil = new HashMap<>();
    private Map<Attempt, Long> since = Map.of();

    /** The parents of short calls, from the one that was seen longest ago, with when each was first seen. */
    private final SequencedMap<Attempt, Long> parents = new LinkedHashMap<>();

    private Set<Attempt> told = Set.of();
    private Map<Call, Long> foretold = Map.of();
    private int repeats;
    private long lookAt;
    private long toldAt;
    private long repeatAt;

    Announcer(WorkerRun run, Outbox outbox, int slots) {
        this.slots = slots;
        this.run = run;
        this.outbox = outbox;
        next = new NextCalls(outbox, slots);
    }

    /** What it last said may have gone to a hub that was lost, and this worker may be the next. */
    void repeat() {
        lookAt = 0;
        repeatAt = 0;
    }

    void look() {
        if ((outbox.now < lookAt && !next.hasGrown) || (repeats == 0 && run.load.running() == 0 && next.isEmpty())) {
            return;
        }
        next.hasGrown = false;
        lookAt = outbox.now + LOOK_NANOS;
        longUntil.values().removeIf(until -> outbox.now >= until);
        Map<Attempt, Long> before = since;
        since = new HashMap<>();
        Set<Attempt> longCalls = new LinkedHashSet<>();
        parents.keySet().removeIf(Attempt::isClosed);
        boolean hasNews = false;
        for (Attempt frame : run.lane.onSlots()) {
            Request waiter = wantedBy(frame);
            if (waiter == null) {
                continue;
            }
            long began = before.getOrDefault(frame, outbox.now);
            since.put(frame, began);
            if (outbox.now - began >= LONG_NANOS) {
                longUntil.put(frame.callee(), outbox.now + Running.REPEAT_NANOS);
            }
            if (longUntil.containsKey(frame.callee())
                    || frame.callee().claimNanos(outbox.now) > LONG_NANOS
                    || frame.callee().acceptsFirstAnswer()) {
                longCalls.add(frame);
                hasNews |= !told.contains(frame);
            }
            if (outbox.now - began < LONG_NANOS && wantedBy(waiter.frame) != null) {
                long first = parents.getOrDefault(waiter.frame, outbox.now);
                parents.putLast(waiter.frame, first);
                hasNews |= outbox.now - first >= LASTING_NANOS && !told.contains(waiter.frame);
            }
        }
        while (parents.size() > MOST_PARENTS) {
            parents.pollFirstEntry();
        }
        if (outbox.now >= repeatAt) {
            next.listLatecomers(run, longCalls);
        }
        Map<Call, Long> waits = next.waits(longCalls);
        waits.keySet().removeIf(call -> !call.isWanted());
        boolean hasRoom = bytes.hasSome(outbox.now) && !outbox.isBackedUp();
        if (outbox.now >= repeatAt
                || (hasRoom && (hasNews || waits.entrySet().stream().anyMatch(this::isNews)))) {
            foretold = waits;
            parents.reversed().keySet().stream().limit(slots).forEach(longCalls::add);
            tell(longCalls);
        }
    }

    /** A word lists them all, so one that is far back waits for company. */
    private boolean isNews(Map.Entry<Call, Long> wait) {
        Long before = foretold.get(wait.getKey());
        return wait.getValue() < SOON_NANOS
                ? before == null || rankAfter(before) > LostSteps.MAY_HAVE_RUN
                : before == null && outbox.now >= toldAt + SOON_NANOS;
    }

    private static int rankAfter(long waitNanos) {
        return LostSteps.MAY_HAVE_RUN + (int) (waitNanos / Running.RANK_NANOS);
    }

    /** Calls that were started early count too. They are most of a plain loop's, whose parent may not look ahead again. */
    private static @Nullable Request wantedBy(Attempt frame) {
        Request needed = neededBy(frame);
        Call call = frame.closed ? null : frame.call();
        return needed == null && call != null && call.isWanted() ? call.waiter(0) : needed;
    }

    static @Nullable Request neededBy(Attempt frame) {
        Call call = frame.closed ? null : frame.call();
        return call == null ? null : neededBy(call);
    }

    /** A request for the call that plain Java has come to, if there is one. A parent's is best. */
    private static @Nullable Request neededBy(Call call) {
        Request found = null;
        for (int i = 0; i < call.waiterCount() && (found == null || found.isForwarded()); i++) {
            Request waiter = call.waiter(i);
            found = waiter.isEarly() ? found : waiter;
        }
        return found;
    }

    private void tell(Set<Attempt> frames) {
        told = frames;
        toldAt = outbox.now;
        repeatAt = outbox.now + Running.REPEAT_NANOS;
        List<Task> tasks = Stream.concat(
                        frames.stream().map(frame -> Loans.taskOf(frame).after(Loss.NO_DEATH, Task.RUNNING)),
                        foretold.entrySet().stream().flatMap(wait -> foretell(wait.getKey(), wait.getValue())))
                .toList();
        if (!tasks.isEmpty() || repeats > 0) {
            repeats = tasks.isEmpty() ? repeats - 1 : EMPTY_REPEATS;
            Running word = new Running(
                    run.id, outbox.worker(), false, Market.inMessages(tasks).getFirst());
            bytes.spend(word.heavyBytes(), outbox.now);
            outbox.send(word, run);
        }
    }

    private Stream<Task> foretell(Call call, long waitNanos) {
        return Stream.of(Loans.taskOf(call, call.waiter(0).frame.depth).after(Loss.NO_DEATH, rankAfter(waitNanos)))
                .filter(task ->
                        Running.isLight(task) || task.bytes() * NANOS_PER_BYTE <= call.callee.claimNanos(outbox.now));
    }
}
