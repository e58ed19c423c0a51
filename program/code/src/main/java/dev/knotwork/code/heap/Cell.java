package dev.knotwork.code.heap;

import java.util.LinkedHashSet;
import java.util.Set;

/** A place that holds values: a field, the elements of a container, a parameter or a result. */
final class Cell {
    final Set<Thing> things = new LinkedHashSet<>();

    /** These are run again when it gains a thing. */
    final Set<Visit> readers = new LinkedHashSet<>();
}
