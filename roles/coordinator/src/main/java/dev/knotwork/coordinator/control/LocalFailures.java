package dev.knotwork.coordinator.control;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run's failures that may be a worker's own: where each call is tried next, and which workers get no more calls. */
final class LocalFailures {
    private static final int MOST_WORKERS = 3;

    /** A call comes back to a worker that has failed it if no other takes it up. */
    private static final int MOST_FAILURES = 12;

    private static final int STRIKES_TO_BAR = 5;

    /** Nobody reports the end of a call that is abandoned. */
    private static final int MOST_CALLS = 65_536;

    /** @param next where the call goes, or nothing if its failure stands */
    record Decision(List<String> tried, Optional<Fleet.Place> next) {}

    private static final class Tries {
        final Set<String> workers = new LinkedHashSet<>();
        int failures;
    }

    private final SequencedMap<Key, Tries> calls = new LinkedHashMap<>();
    private final Map<String, Integer> failures = new HashMap<>();
    private final Map<String, Integer> retries = new HashMap<>();
    private final Map<String, Integer> strikes = new HashMap<>();
    private final List<String> barred = new ArrayList<>();
    private final Consumer<String> log;

    /** @param log takes a line for the run's user */
    LocalFailures(Consumer<String> log) {
        this.log = log;
    }

    /** Several workers may lack the same thing, so a call goes to those that have failed least, each in turn. */
    Decision failed(Key key, String worker, Stream<Fleet.Place> suited) {
        failures.merge(worker, 1, Integer::sum);
        Optional<Fleet.Place> next = nextAfter(key, worker, suited);
        Tries tries = calls.computeIfAbsent(key, _ -> new Tries());
        tries.workers.add(worker);
        tries.failures++;
        next.ifPresentOrElse(place -> retries.merge(place.worker(), 1, Integer::sum), () -> calls.remove(key));
        if (calls.size() > MOST_CALLS) {
            calls.pollFirstEntry();
        }
        return new Decision(List.copyOf(tries.workers), next);
    }

    /** Where a call would go if it failed on this worker now. */
    Optional<Fleet.Place> nextAfter(Key key, String worker, Stream<Fleet.Place> suited) {
        Tries before = calls.getOrDefault(key, new Tries());
        Set<String> tried = new HashSet<>(before.workers);
        tried.add(worker);
        return before.failures + 1 >= MOST_FAILURES || tried.size() >= MOST_WORKERS
                ? Optional.empty()
                : suited.filter(place -> !tried.contains(place.worker()) && !barred.contains(place.worker()))
                        .min(byCount(failures).thenComparing(byCount(retries)));
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    /** A top-level call has its answer. */
    void answered(Key key, boolean succeeded) {
        Tries tries = calls.remove(key);
        if (tries != null && succeeded) {
            tries.workers.forEach(worker -> succeededElsewhere(key, worker));
        }
    }

    void succeededElsewhere(Key key, String worker) {
        calls.remove(key);
        if (strikes.merge(worker, 1, Integer::sum) == STRIKES_TO_BAR) {
            barred.add(worker);
            log.accept("Worker " + worker + " gets no more of this run's calls, because " + STRIKES_TO_BAR
                    + " failed there and succeeded elsewhere. It may lack a file, a setting or a native library.");
        }
    }

    /** Nobody is barred while no other worker suits the run. */
    List<String> barred(Supplier<Stream<Fleet.Place>> suited) {
        return barred.isEmpty() || suited.get().allMatch(place -> barred.contains(place.worker()))
                ? List.of()
                : List.copyOf(barred);
    }

    private static Comparator<Fleet.Place> byCount(Map<String, Integer> counts) {
        return Comparator.comparingInt(place -> counts.getOrDefault(place.worker(), 0));
    }
}
