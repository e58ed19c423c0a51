package dev.knotwork.protocol;

import java.util.stream.Stream;

/** One function's longest calls in a run. First calls are kept apart, since loading classes would hide a slow one among the rest. */
public record LongestOfFunction(Longest whole, Longest own, Longest ownOfFirst) {
    /** Shorter calls are not why a run was slow. */
    public static final long LEAST_NANOS = 2_000_000;

    /** @param wholes how many to keep by their whole time, of which the critical path is made */
    public static LongestOfFunction keeping(int wholes) {
        return new LongestOfFunction(
                new Longest(wholes, LEAST_NANOS, TimedCall::nanos),
                new Longest(5, LEAST_NANOS, TimedCall::ownNanos),
                new Longest(2, LEAST_NANOS, TimedCall::ownNanos));
    }

    public Longest own(boolean ofFirst) {
        return ofFirst ? ownOfFirst : own;
    }

    /** The calls by their own time, with the first ones last. */
    public Stream<TimedCall> slowest() {
        return Stream.concat(own.all().stream(), ownOfFirst.all().stream());
    }
}
