package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.runtime.StaticState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The fields of libraries that {@link InitializerCycles} spoil. Walking all their classes would take too long. But wherever a
 * cycle is entered, one initializer sets off another, so only the classes that have done so here are walked. Any thread may use it.
 */
final class LibraryCycles {
    /**
     * Joda-Time gives the same chronologies from either end of its cycle, and Protocol Buffers throws at the wrong one. That of
     * Kotlin's coroutines lies on a branch for a user interface's main thread. Tablesaw's default parsers may lack
     * their column type, which parsing does not use.
     */
    static final Pattern SOUND =
            Pattern.compile(".*(org/joda/time/chrono|com/google/protobuf|kotlinx/coroutines(/scheduling)?"
                    + "|tech/tablesaw/columns/\\w+)/[^/]+");

    private final Catalog catalog;
    private final InitializerCycles cycles;
    private final Predicate<Symbol> isExempt;
    private final ReentrantLock walking = new ReentrantLock();
    private final Set<String> walked = new HashSet<>();

    /** What the walks have found, on any branch. */
    private volatile Map<Symbol, Symbol> suspected = Map.of();

    private volatile Map<Symbol, Symbol> spoiled = Map.of();

    LibraryCycles(Catalog catalog, Predicate<Symbol> isExempt) {
        this.catalog = catalog;
        this.cycles = new InitializerCycles(catalog, true);
        this.isExempt = isExempt;
    }

    /** Each such field so far, with one that it can read too soon. It is the same map until there are more. */
    Map<Symbol, Symbol> spoiledIn(StaticState state) {
        walk(state.nesting);
        Map<Symbol, Symbol> all = suspected;
        Map<Symbol, Symbol> known = spoiled;
        if (all.size() == known.size()) {
            return known;
        }
        Map<Symbol, Symbol> confirmed = new HashMap<>(all);
        confirmed.entrySet().removeIf(pair -> !beganTogether(pair.getKey(), pair.getValue(), state));
        if (confirmed.size() > known.size()) {
            spoiled = known = Map.copyOf(confirmed);
        }
        return known;
    }

    /** All the classes of a cycle that really runs begin within one outermost initializer, wherever it is entered. */
    private static boolean beganTogether(Symbol field, Symbol early, StaticState state) {
        String outermost = state.outermost.get(field.owner().replace('/', '.'));
        return outermost != null
                && outermost.equals(state.outermost.get(early.owner().replace('/', '.')));
    }

    private void walk(Queue<String> nesting) {
        if (!nesting.isEmpty()) {
            walking.lock();
            try {
                // Each stays until its fields are known, so that no other thread hurries past.
                for (String type; (type = nesting.peek()) != null; nesting.remove()) {
                    walkFrom(type.replace('.', '/'));
                }
            } finally {
                walking.unlock();
            }
        }
    }

    private void walkFrom(String type) {
        if (walked.contains(type)) {
            return;
        }
        Map<Symbol, Symbol> all = new HashMap<>(suspected);
        cycles.spoiledAround(type, walked).forEach((field, early) -> {
            if (!catalog.authored.contains(field.owner())
                    && !SOUND.matcher(field.owner()).matches()
                    && !isExempt.test(field)) {
                all.putIfAbsent(field, early);
            }
        });
        suspected = Map.copyOf(all);
    }
}
