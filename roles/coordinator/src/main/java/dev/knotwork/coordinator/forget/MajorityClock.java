package dev.knotwork.coordinator.forget;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The time as a majority of a stripe's machines tell it, so that no one clock decides what is old. With all of them heard it
 * is their median. With fewer it errs towards keeping results: it dates them late, and forgets by an early time.
 *
 * <p>A peer's reading runs on by the monotonic clock, so it outlasts that peer, and any jump of this machine's clock.
 * But it helps to find results old only until some clock is seen to change, lest clocks that were never wrong together
 * make a majority.
 * Any thread may call it.
 */
public final class MajorityClock {
    /** A reading this close to the local clock counts as equal to it, since it was some time on its way. */
    private static final long CLOSE_MILLIS = 5_000;

    /** An operator is told of a clock that is this far from the rest. */
    private static final Duration FAR = Duration.ofMinutes(1);

    private final int majority;
    private final InstantSource local;
    private final LongSupplier nanos;

    /** For each peer, its clock less the monotonic one. */
    private final Map<Object, Long> offsets = new ConcurrentHashMap<>();

    /** When each peer was last read, by the monotonic clock. */
    @GuardedBy("this")
    private final Map<Object, Long> heardAt = new HashMap<>();

    /** When any clock was last seen to change. */
    private long changedAt = Long.MIN_VALUE;

    /** This machine's offset at that time. */
    private long ownOffset;

    public MajorityClock(int members, InstantSource local, LongSupplier nanos) {
        this.majority = members / 2 + 1;
        this.local = local;
        this.nanos = nanos;
        ownOffset = local.millis() - monotonicMillis();
    }

    public synchronized void heard(Object peer, long millis) {
        noticeOwnJump();
        long offset = millis - monotonicMillis();
        if (Math.abs(offset - offsets.getOrDefault(peer, ownOffset)) > CLOSE_MILLIS) {
            changedAt = monotonicMillis();
        }
        offsets.put(peer, offset);
        heardAt.put(peer, monotonicMillis());
    }

    /** If not, the peer should be read again soon. */
    synchronized boolean isCurrent(Object peer) {
        noticeOwnJump();
        return heardAt.getOrDefault(peer, Long.MIN_VALUE) >= changedAt;
    }

    private void noticeOwnJump() {
        long offset = local.millis() - monotonicMillis();
        if (Math.abs(offset - ownOffset) > CLOSE_MILLIS) {
            ownOffset = offset;
            changedAt = monotonicMillis();
        }
    }

    private boolean hasMajority() {
        return offsets.size() + 1 >= majority;
    }

    /** Whether hearing the rest could hardly change its time. */
    public boolean isAgreed() {
        return hasMajority() && notPassed(readings(_ -> true)) - reached(_ -> true) <= CLOSE_MILLIS;
    }

    /**
     * A time that a majority have not passed. But dates never fall, so one clock that is ahead of several which agree does not
     * count, even in a bare majority.
     */
    public InstantSource forDating() {
        return () -> {
            long[] times = readings(_ -> true);
            int rest = times.length - 1;
            boolean isAlone = rest >= 2
                    && times[rest - 1] - times[0] <= CLOSE_MILLIS
                    && times[rest] - times[rest - 1] > FAR.toMillis();
            return Instant.ofEpochMilli(isAlone ? times[rest - 1] : notPassed(times));
        };
    }

    private long notPassed(long[] times) {
        return times[Math.min(majority, times.length) - 1];
    }

    /** A time that a majority have reached. */
    public InstantSource forForgetting() {
        return () -> Instant.ofEpochMilli(reached(this::isCurrent));
    }

    private long reached(Predicate<Object> counted) {
        long[] times = readings(counted);
        return times.length < majority ? 0 : times[times.length - majority];
    }

    /** What to tell an operator, if this machine's clock is far from that of a majority. */
    public Optional<String> trouble() {
        long now = local.millis();
        long ahead = now - forDating().millis();
        long behind = reached(_ -> true) - now;
        Duration error = Duration.ofMillis(Math.max(ahead, behind));
        return hasMajority() && error.compareTo(FAR) >= 0
                ? Optional.of("has a clock that is %,d minutes %s the other coordinators'. Set it right."
                        .formatted(error.toMinutes(), ahead > behind ? "ahead of" : "behind"))
                : Optional.empty();
    }

    private synchronized long[] readings(Predicate<Object> counted) {
        long own = local.millis();
        long monotonic = monotonicMillis();
        LongStream peers = offsets.entrySet().stream()
                .filter(peer -> counted.test(peer.getKey()))
                .mapToLong(peer -> monotonic + peer.getValue())
                .map(time -> Math.abs(time - own) <= CLOSE_MILLIS ? own : time);
        return LongStream.concat(LongStream.of(own), peers).sorted().toArray();
    }

    private long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
    }
}
