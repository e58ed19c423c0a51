package dev.knotwork.worker.core;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the control leader of waits that have stalled, since only it can see a cycle that spans workers. Nearly all such
 * waits are sound, and there may be millions. So it gets a sample of each run's, and then asks where those lead.
 */
final class StallReporter {
    private static final long STALLED_NANOS = 1_000_000_000;
    private static final long REPEAT_NANOS = 4_000_000_000L;
    private static final int EDGES_IN_A_MESSAGE = 1000;
    private static final int SHARES_IN_AN_ANSWER = 4;

    /** Looking at a call takes up to a microsecond. The looks are this far apart for each call in flight. */
    private static final long LOOK_NANOS = 4_000;

    private static final long RELAXED_LOOK_NANOS = 40_000;

    /**
     * Nearly all of a sound lattice or chain has waited for seconds, and the control leader, which also passes on its cells,
     * would be busy searching it. So a deep wait counts as so many while its run moves. A cycle there is only found later.
     */
    private static final int WEIGHT_WHILE_MOVING = 256;

    private final Calls calls;
    private final Outbox outbox;
    private long lookedAt;
    private int nextRows;

    /** How many waits a look may report. The control leader sets it by the number of workers. */
    private int share = 32;

    StallReporter(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
    }

    void report(Stream<WorkerRun> runs) {
        boolean allMoving = runs.allMatch(run -> run.isEmpty() || outbox.now < run.callEndedAt + STALLED_NANOS);
        if (outbox.now
                < lookedAt + Math.min(calls.size(), 8 * Calls.SAMPLE) * (allMoving ? RELAXED_LOOK_NANOS : LOOK_NANOS)) {
            return;
        }
        lookedAt = outbox.now;
        nextRows = calls.rows.visit(nextRows, Calls.SAMPLE, rows -> {
            if (outbox.now >= rows.openedAt + STALLED_NANOS) {
                calls.rows.expand(rows);
            }
        });
        Map<WorkerRun, List<Request>> byRun = calls.sampleWaits(outbox.now).stream()
                .filter(this::isUntold)
                .collect(groupingBy(wait -> wait.frame.run, LinkedHashMap::new, toList()));
        int each = Math.max(2, share / Math.max(1, byRun.size()));
        send(
                byRun.values().stream()
                        .flatMap(waits -> waits.stream().collect(groupingBy(this::weightOf)).entrySet().stream())
                        .flatMap(alike -> sample(alike.getValue(), Math.max(2, each / alike.getKey())))
                        .map(this::told),
                WorkMessage.Stalled::new);
    }

    /** Goes down from each of the calls that run here, by one stalled wait at a time, until that leads elsewhere. */
    void follow(WorkMessage.Follow order) {
        share = order.share();
        List<Edge> trails = new ArrayList<>();
        int room = SHARES_IN_AN_ANSWER * share;
        for (Key call : order.calls()) {
            for (Request wait = untoldWaitOf(call); wait != null && room > 0; wait = untoldWaitOf(wait.key)) {
                trails.add(told(wait));
                room -= weightOf(wait);
            }
        }
        send(trails.stream(), WorkMessage.Followed::new);
    }

    private int weightOf(Request wait) {
        WorkerRun run = wait.frame.run;
        boolean isMoving = outbox.now < Math.max(run.callEndedAt, run.budget.beganAt()) + STALLED_NANOS;
        return isMoving && wait.frame.depth > Budget.SHALLOW ? WEIGHT_WHILE_MOVING : 1;
    }

    /** Half are the oldest, which {@code status} shows. The rest are random, so that no slow call hides a cycle. */
    private Stream<Request> sample(List<Request> waits, int count) {
        if (waits.size() <= count) {
            return waits.stream();
        }
        SplittableRandom random = new SplittableRandom(outbox.now);
        int half = count / 2;
        for (int i = 0; i < half; i++) {
            Collections.swap(waits, i, random.nextInt(i, waits.size()));
        }
        PriorityQueue<Request> oldest = new PriorityQueue<>(Comparator.comparingLong(wait -> -wait.frame.activeAt));
        for (Request wait : waits.subList(half, waits.size())) {
            oldest.add(wait);
            if (oldest.size() > half) {
                oldest.remove();
            }
        }
        return Stream.concat(waits.stream().limit(half), oldest.stream());
    }

    private @Nullable Request untoldWaitOf(Key key) {
        Call call = calls.find(key);
        Request request = call != null && call.frame != null && isStalled(call.frame) ? call.frame.requests() : null;
        while (request != null && !isUntold(request)) {
            request = request.nextOfFrame;
        }
        return request;
    }

    private boolean isStalled(Attempt frame) {
        return outbox.now >= frame.activeAt + STALLED_NANOS && frame.task() == null;
    }

    private boolean isUntold(Request request) {
        return isStalled(request.frame) && request.call != null && outbox.now >= request.reportAt && request.isDue();
    }

    private Edge told(Request request) {
        request.reportAt = outbox.now + REPEAT_NANOS;
        Call parent = Objects.requireNonNull(request.frame.call());
        return new Edge(
                request.frame.run.id,
                request.callee.bundle().low(),
                parent.key(),
                parent.callee.label(),
                request.key,
                request.callee.label());
    }

    private void send(Stream<Edge> edges, Function<List<Edge>, WorkMessage> message) {
        edges.gather(Gatherers.windowFixed(EDGES_IN_A_MESSAGE))
                .forEach(some -> outbox.send(message.apply(some), Scheduler.LEISURE_NANOS));
    }
}
