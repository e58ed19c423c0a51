package dev.knotwork.cli.program;

import dev.knotwork.code.hooks.Routine;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of {@code main}'s calls must {@link Routine#checkStatics}, which takes as long as reading that state
 * does. All do, except in a map: its items change nothing until they take a turn, so one check at each end serves them.
 */
final class StaticChecks {
    private static final ThreadLocal<@Nullable StaticChecks> OF_ITEM = new ThreadLocal<>();

    private final Set<Routine> called = ConcurrentHashMap.newKeySet();

    static void beforeCall(Routine function) {
        StaticChecks map = OF_ITEM.get();
        if (map == null || !map.called.contains(function)) {
            function.checkStatics();
            if (map != null) {
                map.called.add(function);
            }
        }
    }

    /** This thread's item may make changes from now on. */
    static void takingTurn() {
        OF_ITEM.set(null);
    }

    /** Runs one of this map's items. */
    Object during(Supplier<Object> item) {
        StaticChecks outer = OF_ITEM.get();
        OF_ITEM.set(this);
        try {
            return item.get();
        } finally {
            OF_ITEM.set(outer);
        }
    }

    /** A call may have overtaken an earlier item's change. */
    void afterMap() {
        called.forEach(Routine::checkStatics);
    }
}
