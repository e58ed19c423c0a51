package dev.knotwork.coordinator.forget;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The time as a majority of a stripe's machines tell it, so that no one clock decides what is old. With all of them heard it
 * is their median. With fewer it errs towards keeping results: it dates them late, and forgets by an early time.
 *
 * <p>A peer's reading runs on by the monotonic clock, so it outlasts that peer, and any jump of this machine's clock.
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

    public MajorityClock(int members, InstantSource local, LongSupplier nanos) {
        this.majority = members / 2 + 1;
        this.local = local;
        this.nanos = nanos;
    }

    public void heard(Object peer, long millis) {
        offsets.put(peer, millis - monotonicMillis());
    }

    private boolean hasMajority() {
        return offsets.size() + 1 >= majority;
    }

    /** Whether hearing the rest could hardly change its time. */
    public boolean isAgreed() {
        return hasMajority() && forDating().millis() - forForgetting().millis() <= CLOSE_MILLIS;
    }

    /** A time that a majority have not passed. */
    public InstantSource forDating() {
        return () -> {
            long[] times = readings();
            return Instant.ofEpochMilli(times[Math.min(majority, times.length) - 1]);
        };
    }

    /** A time that a majority have reached. */
    public InstantSource forForgetting() {
        return () -> {
            long[] times = readings();
            return times.length < majority ? Instant.EPOCH : Instant.ofEpochMilli(times[times.length - majority]);
        };
    }

    /** What to tell an operator, if this machine's clock is far from that of a majority. */
    public Optional<String> trouble() {
        long now = local.millis();
        long ahead = now - forDating().millis();
        long behind = forForgetting().millis() - now;
        Duration error = Duration.ofMillis(Math.max(ahead, behind));
        return hasMajority() && error.compareTo(FAR) >= 0
                ? Optional.of("has a clock that is %,d minutes %s the other coordinators'. Set it right."
                        .formatted(error.toMinutes(), ahead > behind ? "ahead of" : "behind"))
                : Optional.empty();
    }

    private long[] readings() {
        long own = local.millis();
        long monotonic = monotonicMillis();
        LongStream peers = offsets.values().stream()
                .mapToLong(offset -> monotonic + offset)
                .map(time -> Math.abs(time - own) <= CLOSE_MILLIS ? own : time);
        return LongStream.concat(LongStream.of(own), peers).sorted().toArray();
    }

    private long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
    }
}
