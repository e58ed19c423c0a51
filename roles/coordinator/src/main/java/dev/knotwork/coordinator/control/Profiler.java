package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.LongestOfFunction;
import dev.knotwork.protocol.Profile;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.TimedCall;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins what the workers tell of one run into its {@link Profile}. Its size grows neither with the run nor with the cluster. */
final class Profiler {
    private static final int PERIODS = 32;
    private static final long FIRST_PERIOD_NANOS = 500_000_000;
    private static final int MOST_FUNCTIONS = 64;
    private static final int WHOLES = 32;
    private static final int MOST_STEPS = 24;
    private static final int MOST_SLOWEST = 60;
    private static final int CALL_BYTES = 600;

    private final Map<String, LongestOfFunction> functions = new HashMap<>();
    private final long[] busy = new long[PERIODS];
    private long period = FIRST_PERIOD_NANOS;
    private int periods;
    private int slots;
    private boolean isRecorded = true;

    /** @param age how long ago the run opened */
    void add(RunMessage.Timed timed, long age, int slotsNow) {
        slots = Math.max(slots, slotsNow);
        if (timed.busyNanos() > 0 && age > 0) {
            spread(timed.busyNanos(), age - Math.clamp(timed.overNanos(), 1, age), age);
        }
        offer(timed.whole(), timed.slowest());
        isRecorded = false;
    }

    private void spread(long nanos, long from, long until) {
        while (until > period * PERIODS) {
            period *= 2;
            periods = Math.ceilDiv(periods, 2);
            Arrays.setAll(busy, i -> i < PERIODS / 2 ? busy[2 * i] + busy[2 * i + 1] : 0);
        }
        for (int i = (int) (from / period); i * period < until; i++) {
            long overlap = Math.min(until, (i + 1) * period) - Math.max(from, i * period);
            busy[i] += (long) ((double) nanos * overlap / (until - from));
            periods = Math.max(periods, i + 1);
        }
    }

    private void offer(List<TimedCall> whole, List<TimedCall> slowest) {
        whole.forEach(call -> listsOf(call).ifPresent(lists -> lists.whole().offer(call)));
        slowest.forEach(call ->
                listsOf(call).ifPresent(lists -> lists.own(call.isFirst()).offer(call)));
    }

    /** With too many functions, the one whose longest call is shortest makes room. */
    private Optional<LongestOfFunction> listsOf(TimedCall call) {
        if (functions.size() == MOST_FUNCTIONS && !functions.containsKey(call.function())) {
            String least = Collections.min(functions.keySet(), Comparator.comparingLong(this::longestOf));
            if (longestOf(least) >= call.nanos()) {
                return Optional.empty();
            }
            functions.remove(least);
        }
        return Optional.of(functions.computeIfAbsent(call.function(), _ -> LongestOfFunction.keeping(WHOLES)));
    }

    private long longestOf(String function) {
        LongestOfFunction lists = Objects.requireNonNull(functions.get(function));
        return Stream.concat(lists.whole().all().stream(), lists.slowest())
                .mapToLong(TimedCall::nanos)
                .max()
                .orElse(0);
    }

    Profile profile() {
        List<TimedCall> slowest = functions.values().stream()
                .flatMap(LongestOfFunction::slowest)
                .sorted(Comparator.comparingLong(TimedCall::ownNanos).reversed())
                .limit(MOST_SLOWEST)
                .toList();
        return new Profile(period, Arrays.stream(busy, 0, periods).boxed().toList(), slots, path(), slowest);
    }

    private List<TimedCall> path() {
        List<TimedCall> path = new ArrayList<>();
        Set<Key> seen = new HashSet<>();
        TimedCall next = root();
        while (next != null && path.size() < MOST_STEPS && seen.add(next.key())) {
            path.add(
                    !path.isEmpty() && path.getLast().continuesIn(next)
                            ? path.removeLast().followedBy(next)
                            : next);
            next = awaitedBy(next);
        }
        return path;
    }

    /** A callee that began early can have taken longer than its caller, so the path begins as far up as is known. */
    private @Nullable TimedCall root() {
        List<TimedCall> all = functions.values().stream()
                .flatMap(lists -> lists.whole().all().stream())
                .sorted(Comparator.comparingLong(TimedCall::nanos).reversed())
                .toList();
        Map<Key, TimedCall> callers = new HashMap<>();
        all.forEach(call -> callers.putIfAbsent(call.waits().key(), call));
        TimedCall root = all.isEmpty() ? null : all.getFirst();
        for (TimedCall caller = root; caller != null; caller = callers.remove(caller.key())) {
            root = caller;
        }
        return root;
    }

    private @Nullable TimedCall awaitedBy(TimedCall caller) {
        LongestOfFunction lists = functions.get(caller.waits().function());
        Key key = caller.waits().key();
        TimedCall callee = lists == null ? null : lists.whole().find(key);
        return callee != null || lists == null
                ? callee
                : lists.slowest()
                        .filter(call -> call.key().equals(key))
                        .findAny()
                        .orElse(null);
    }

    boolean isRecorded() {
        return isRecorded;
    }

    /** For the next leader, if it has changed. */
    Optional<Change.Part> record(long run) {
        if (isRecorded) {
            return Optional.empty();
        }
        isRecorded = true;
        return Optional.of(Change.Part.ofProfile(run, Json.write(profile())));
    }

    void restore(Change.Part part) {
        Profile earlier = Json.read(part.bytes(), Profile.class);
        period = earlier.periodNanos();
        periods = earlier.busyNanos().size();
        Arrays.setAll(busy, i -> i < periods ? earlier.busyNanos().get(i) : 0);
        slots = earlier.slots();
        // A chain is one step of the path, whose wait names the next.
        offer(earlier.path(), earlier.slowest());
    }

    /** Roughly the memory that it takes. */
    long bytes() {
        return functions.values().stream()
                .mapToLong(lists -> CALL_BYTES
                        * (lists.whole().all().size() + lists.slowest().count()))
                .sum();
    }
}
