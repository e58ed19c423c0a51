package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Lambda;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stands for all the objects that one instruction makes, or gets from code that is not followed. */
final class Site {
    /** The key of what an array or another's object contains, and of that object's state as a whole. */
    static final String ELEMENTS = "elements";

    /** The key of the callbacks and helpers that another's object was given, and may use in any of its methods. */
    static final String HELD = "held";

    /** The key of a change by reflection, which may be to any field. */
    static final String ANY = "any";

    /** Its class, or the method that returned it. */
    final String maker;

    /** Whether it was filled out of sight, so that its fields can hold anything that their types allow. */
    final boolean foreign;

    /** Whether it is a map that may be in access order, which {@code get} changes. */
    boolean accessOrdered;

    final @Nullable Lambda lambda;
    private final Map<Object, Cell> cells = new HashMap<>();

    Site(String maker, boolean foreign, @Nullable Lambda lambda) {
        this.maker = maker;
        this.foreign = foreign;
        this.lambda = lambda;
    }

    /** @param key a field, the number of a captured value, or one of the constants here */
    Cell cell(Object key) {
        return cells.computeIfAbsent(key, _ -> new Cell());
    }
}
