package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.NodeMessage.Echoed;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the coordinators that are being kept from running, by their answers to echoes. Such a process takes seconds over
 * each step of judging itself and handing over its leads, so its peers do that for it.
 *
 * <p>A busy or collecting process is late too, but it uses CPU. A distant one is late without its loop lagging.
 */
final class StarvedPeers {
    private static final long LATE_NANOS = 100_000_000;
    private static final long WINDOW_NANOS = 1_000_000_000;
    private static final double LITTLE_CPU = 0.15;

    /** A peer on the same cores may only be sharing an overload, or have been moved since it last spoke. */
    private static final long NEIGHBOUR_SILENCE_NANOS = 2 * FailureTimes.QUIET_NANOS;

    private static final long FRESH_NANOS = 3_000_000_000L;

    /** Once it has no work, a starved process answers in time. */
    private static final long REST_NANOS = 30_000_000_000L;

    /** It begins at a late answer, so the pause that made that one late is not in it. */
    private record Window(long start, long cpuNanos, long lateNanos) {}

    private static final class Peer {
        boolean onOtherCores;

        @Nullable
        Window window;

        long namedUntil;
        long shunnedUntil;

        /** Until then it counts among the minority that may be shunned. */
        long countedUntil;
    }

    private final Map<Address, Peer> peers = new LinkedHashMap<>();
    private volatile Set<Address> shunned = Set.of();

    /** Whether the coordinator should not lead. Any thread may ask. */
    boolean isShunned(Address coordinator) {
        return shunned.contains(coordinator);
    }

    /** Those that have lately shown that they are starved. Silence alone does not show it. */
    List<Address> named(long now) {
        return those(peer -> now < peer.namedUntil).toList();
    }

    void answered(Address from, Echoed answer, long tripNanos, long ownCores, long now) {
        Peer peer = peers.computeIfAbsent(from, _ -> new Peer());
        peer.onOtherCores = answer.cores() != ownCores;
        long late = Math.min(tripNanos, answer.lagNanos());
        Window window = peer.window;
        if (window != null && now - window.start < WINDOW_NANOS) {
            peer.window = new Window(window.start, window.cpuNanos, window.lateNanos + late);
            return;
        }
        peer.window = late >= LATE_NANOS ? new Window(now, answer.cpuNanos(), 0) : null;
        if (window != null
                && peer.onOtherCores
                && 2 * (window.lateNanos + late) > now - window.start
                && answer.cpuNanos() - window.cpuNanos < LITTLE_CPU * (now - window.start)
                && isMinority(peer, other -> now < other.namedUntil)) {
            peer.namedUntil = now + FRESH_NANOS;
            shun(peer, REST_NANOS, now);
        }
    }

    /** Work that silences every leader in turn must not have the lead go round for ever, so only a minority is shunned. */
    void silent(Address from, long nanos, long now) {
        Peer peer = peers.get(from);
        if (peer != null
                && nanos >= (peer.onOtherCores ? FailureTimes.QUIET_NANOS : NEIGHBOUR_SILENCE_NANOS)
                && isMinority(peer, other -> now < other.countedUntil)) {
            shun(peer, FRESH_NANOS, now);
        }
    }

    void tick(long now) {
        shunned = those(peer -> now < peer.shunnedUntil).collect(Collectors.toUnmodifiableSet());
    }

    private static void shun(Peer peer, long nanos, long now) {
        peer.shunnedUntil = Math.max(peer.shunnedUntil, now + nanos);
        peer.countedUntil = now + REST_NANOS;
    }

    private boolean isMinority(Peer one, Predicate<Peer> others) {
        return 2 * those(others.or(one::equals)).count() < peers.size();
    }

    private Stream<Address> those(Predicate<Peer> test) {
        return peers.entrySet().stream()
                .filter(each -> test.test(each.getValue()))
                .map(Map.Entry::getKey);
    }
}
