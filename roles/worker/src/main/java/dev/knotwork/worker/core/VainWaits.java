package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.WasRead;
import dev.knotwork.protocol.WorkMessage.WhatWasRead;
import dev.knotwork.values.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Ends the waits for another run's attempt whose result the waiter is sure to turn down, since it has already read a setting
 * or a resource in which the two differ. That attempt may never end. The waiter begins its own, and the first commit wins.
 *
 * <p>A worker has one attempt at a key. So two runs that meet on one take turns, each four times as long as the last.
 */
final class VainWaits {
    private static final long FIRST_TURN_NANOS = 3_000_000_000L;
    private static final int GROWTH = 4;
    private static final int MOST_HOPS = 16;

    private record Turn(long began, long nanos) {}

    private final Calls calls;
    private final Outbox outbox;
    private final Map<Key, Turn> turns = new HashMap<>();

    VainWaits(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
    }

    /** Asks about one long wait, chosen at random. */
    void look() {
        turns.keySet().removeIf(key -> calls.find(key) == null);
        anyOf(calls.sampleWaits(outbox.now).stream().filter(this::isLong).toList())
                .ifPresent(wait -> send(new WhatWasRead(wait.callee.bundle(), wait.key, wait.key, 0)));
    }

    /** What its callees have read will count too, so the question goes on to one of those. */
    void received(WhatWasRead question) {
        Call call = calls.find(question.call());
        if (call == null || call.frame == null || call.callee.bundle().equals(question.bundle())) {
            return;
        }
        byte[] stamp = call.callee.stampSoFar();
        if (stamp != null) {
            send(new WasRead(question.bundle(), question.awaited(), stamp));
        }
        if (question.hops() < MOST_HOPS) {
            anyOf(call.frame.awaitedCalls())
                    .ifPresent(callee ->
                            send(new WhatWasRead(question.bundle(), question.awaited(), callee, question.hops() + 1)));
        }
    }

    void received(WasRead answer) {
        Optional.ofNullable(calls.find(answer.awaited())).stream()
                .flatMap(call -> IntStream.range(0, call.waiterCount()).mapToObj(call::waiter))
                .filter(this::isLong)
                .filter(wait -> wait.callee.bundle().equals(answer.bundle()))
                .findFirst()
                .filter(wait -> wait.callee.turnsDown(wait.key, answer.stamp()))
                .ifPresent(wait -> {
                    turns.put(wait.key, new Turn(outbox.now, GROWTH * turnAt(wait.key).nanos));
                    calls.takeOverFromOtherBundle(wait);
                });
    }

    /** A first answer may be acting on the world, and a call that may crash is not for this JVM, so both are left alone. */
    private boolean isLong(Request wait) {
        Call call = Objects.requireNonNull(wait.call);
        boolean isHere = call.state == Call.State.HELD && call.frame != null;
        if ((!isHere && call.state != Call.State.WAITING)
                || call.callee.acceptsFirstAnswer()
                || call.crashes == CrashCount.OVER_LIMIT) {
            return false;
        }
        Turn turn = turnAt(call.key());
        return outbox.now - Math.max(turn.began, wait.frame.activeAt) >= turn.nanos
                && wait.isDue()
                && !(isHere && wait.callee.bundle().equals(call.callee.bundle()));
    }

    private Turn turnAt(Key key) {
        return turns.getOrDefault(key, new Turn(0, FIRST_TURN_NANOS));
    }

    private <T> Optional<T> anyOf(List<T> all) {
        return all.isEmpty()
                ? Optional.empty()
                : Optional.of(all.get(new SplittableRandom(outbox.now).nextInt(all.size())));
    }

    private void send(WorkMessage message) {
        outbox.send(message, Math.min(outbox.lastPatience, Scheduler.LEISURE_NANOS));
    }
}
