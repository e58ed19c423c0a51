package dev.knotwork.code.branch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The first answers that the items of one tried map end in. None may be saved until the earlier items have returned, so
 * all run side by side as drafts, under keys that nobody else knows. Then those that plain Java reaches are adopted, also
 * side by side.
 */
final class Drafts {
    /** For fewer items, the added steps cost about as much as they save. */
    static final int LEAST_ITEMS = 16;

    private final Branching branching;
    private final Runner runner;
    private final Map<Integer, Object> calls = new ConcurrentHashMap<>(0);

    @GuardedBy("this")
    private @Nullable Integer series;

    Drafts(Branching branching) {
        this.branching = branching;
        this.runner = branching.runner;
    }

    /** What is to stand for the result of the lambda at a place in the map. */
    @Nullable
    Object draft(int place, @Nullable Object result) {
        if (result == null || !runner.takesFirstAnswer(result)) {
            return result;
        }
        calls.put(place, result);
        return runner.drafted(result, series(), false);
    }

    boolean has(int place) {
        return calls.containsKey(place);
    }

    private synchronized int series() {
        if (series == null) {
            series = Objects.requireNonNullElseGet(
                    branching.spareSeries.getAndSet(null), () -> new SecureRandom().nextInt());
        }
        return series;
    }

    /**
     * Puts first answers in the place of the drafts among these results. They differ if another run has been quicker.
     *
     * @param isWhole whether no item is left
     */
    void adopt(List<@Nullable Object> results, boolean isWhole) {
        List<Integer> places = calls.keySet().stream()
                .filter(place -> place < results.size())
                .sorted()
                .toList();
        if (places.isEmpty()) {
            return;
        }
        Adoption adoption = new Adoption(places, results);
        runner.map(adoption);
        while (adoption.done < places.size()) {
            adoption.accept(runner.complete(adoption.run(adoption.done)));
        }
        if (isWhole) {
            branching.spareSeries.set(series());
        }
    }

    private final class Adoption implements Batch {
        private final List<Integer> places;
        private final List<@Nullable Object> results;
        private int done;

        Adoption(List<Integer> places, List<@Nullable Object> results) {
            this.places = places;
            this.results = results;
        }

        @Override
        public int size() {
            return places.size();
        }

        @Override
        public boolean isOrdered() {
            return true;
        }

        @Override
        public boolean isDeferring() {
            return true;
        }

        @Override
        public Object run(int index) {
            return runner.drafted(Objects.requireNonNull(calls.get(places.get(index))), series(), true);
        }

        @Override
        public boolean accept(@Nullable Object result) {
            if (result == STOPPED) {
                return false;
            }
            results.set(places.get(done++), result);
            return true;
        }
    }
}
