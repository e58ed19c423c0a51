package dev.knotwork.guard.runtime;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a tried item that was stopped after it had written to a cache, and so may still write to them. A library's
 * method that was under way at the stop is only cleaning up if the stop passes through it. If the stop was swallowed
 * beneath it, what it stores is the loader's fallback.
 */
public final class Fallback {
    private final Refusal stop;

    /** The methods that were under way where the stop was last seen. */
    private Set<String> around = Set.copyOf(Writer.methodsUnderWay());

    private boolean wasCaught;

    /** Where one of those has written to a cache since then. */
    private @Nullable String place;

    /** Where a cache has been given the stop itself, as in a failed future. That is no cleaning up. */
    private @Nullable String stopKeptAt;

    Fallback(Refusal stop) {
        this.stop = stop;
    }

    /** A handler of the program or of a library has begun. */
    public void caught(Throwable thrown) {
        if (carriesStop(thrown)) {
            around = Set.copyOf(Writer.methodsUnderWay());
            wasCaught = true;
            place = null;
        }
    }

    static void beforeCacheWrite(@Nullable Object value) {
        Scope scope = Scope.current();
        Fallback fallback = scope == null ? null : scope.fallback();
        if (fallback != null && value != null && fallback.stopKeptAt == null && leadsToStop(value)) {
            fallback.stopKeptAt = Writer.find().place();
        }
        if (fallback != null && fallback.place == null) {
            Writer writer = Writer.find();
            fallback.place = writer.isLibrary() && writer.isStoringFor(fallback.around) ? writer.place() : null;
        }
    }

    /**
     * Where a cache has kept a fallback, or null if none has.
     *
     * @param thrown what ended the item, or null if it returned
     */
    public @Nullable String keptAt(@Nullable Throwable thrown) {
        if (stopKeptAt != null) {
            return stopKeptAt;
        }
        // Cleaning up can be stopped in its turn.
        return carriesStop(thrown) || (thrown instanceof Refusal && !wasCaught) ? null : place;
    }

    private static boolean leadsToStop(Object value) {
        Set<Object> seen = Initializer.identitySet();
        ArrayDeque<Object> open = new ArrayDeque<>(List.of(value));
        while (!open.isEmpty()) {
            Object next = open.removeLast();
            if (next instanceof Refusal) {
                return true;
            } else if (Marks.isMarkable(next, true) && seen.add(next)) {
                Layout.forEachReference(next, (_, held) -> open.add(held));
            }
        }
        return false;
    }

    private boolean carriesStop(@Nullable Throwable thrown) {
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Throwable next = thrown;
        while (next != null && seen.add(next)) {
            next = next.getCause();
        }
        return seen.contains(stop);
    }
}
