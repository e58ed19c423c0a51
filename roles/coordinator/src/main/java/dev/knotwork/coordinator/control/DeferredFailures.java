package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.values.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Failures that a new leader would let stand only because it knows of no other worker yet. The others may be on a hub that
 * was lost with the last leader, so these wait until one has come, or none can be expected.
 */
final class DeferredFailures {
    /** Workers leave a silent hub, and may try two dead ones. */
    private static final long RECONNECT_NANOS = FailureTimes.SILENCE_NANOS + 2 * FailureTimes.CONNECT_NANOS;

    private record Id(long run, Key key) {}

    private record Deferred(Link hub, FailedHere failure) {}

    private final Map<Id, Deferred> deferred = new LinkedHashMap<>();
    private final Predicate<FailedHere> hasOtherWorker;
    private final BiConsumer<Link, FailedHere> rule;
    private final long since;
    private long until;

    DeferredFailures(Predicate<FailedHere> hasOtherWorker, BiConsumer<Link, FailedHere> rule, long now) {
        this.hasOtherWorker = hasOtherWorker;
        this.rule = rule;
        this.since = now;
    }

    /** Some hub has outlasted the last leader, so this is not the cluster's start. */
    void survived() {
        until = since + RECONNECT_NANOS;
    }

    void received(Link hub, FailedHere failure, long now) {
        Id id = new Id(failure.run(), failure.key());
        if (mustWait(failure, now)) {
            deferred.put(id, new Deferred(hub, failure));
        } else {
            deferred.remove(id);
            rule.accept(hub, failure);
        }
    }

    /** Its top-level calls are dealt again, and its workers repeat the rest. */
    void closed(Link hub) {
        deferred.values().removeIf(each -> each.hub == hub);
    }

    /** Call it often. */
    void tick(long now) {
        if (!deferred.isEmpty()) {
            List.copyOf(deferred.values()).forEach(each -> received(each.hub, each.failure, now));
        }
    }

    private boolean mustWait(FailedHere failure, long now) {
        return now < until && !hasOtherWorker.test(failure);
    }
}
