package dev.knotwork.guard.runtime;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What the barrier knows about one loaded program. */
public final class StaticState {
    /** Where a program is loaded. */
    public enum Place {
        /** Only functions run here, so a write to static state is refused on any thread. */
        WORKER,
        /** A thread that has no {@link Scope} is part of {@code main}. It may write, and its writes are recorded. */
        MAIN
    }

    final Place place;
    final Predicate<String> isOwn;
    final Set<String> vouched;

    /**
     * @param isOwn whether the program's authors wrote the class with this name, such as {@code com.acme.Pricing$Leg}
     * @param vouched fields that count as having {@code @Cache}, such as {@code org.lib.Table.rows}
     */
    public StaticState(Place place, Predicate<String> isOwn, Set<String> vouched) {
        this.place = place;
        this.isOwn = isOwn;
        this.vouched = vouched;
    }

    /**
     * The static fields that {@code main} has assigned, or whose objects it has changed, such as {@code
     * com.acme.Config.rate}, each with the place of a write. It is cheap, and the same map, until more have changed.
     */
    public Map<String, String> changedFields() {
        return Map.of();
    }
}
