package dev.knotwork.code.reach;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * The program's own classes that a library's reflection can get at, once a function has called an opaque library.
 *
 * <p>Reflection needs a {@code Class} to start from, and there are three ways to one: an object, a class literal, and a
 * name. So the exposed classes are those that can have objects, those whose literals the function can reach, and the
 * {@link NamedClasses}. From a class, reflection leads on to its supertypes and to the types in its declarations, as
 * when a JSON parser makes the objects for a field. An exposed class counts whole, with all that its methods can run.
 */
final class Exposure {
    private final Catalog catalog;
    private final Reach reach;
    private final Deque<String> waiting = new ArrayDeque<>();
    private final Set<String> offered = new HashSet<>();
    private final Set<String> described = new HashSet<>();
    private boolean begun;

    Exposure(Catalog catalog, Reach reach) {
        this.catalog = catalog;
        this.reach = reach;
    }

    /** A library could get this class, if the function calls one. */
    void offer(String name) {
        if (catalog.isOwn(name) && offered.add(name)) {
            waiting.add(name);
        }
    }

    /** The same for a declared type, in whose place a library may make any subtype. */
    void offerWithSubtypes(String name) {
        if (catalog.isOwn(name) && described.add(name)) {
            catalog.subtypes(name).forEach(this::offer);
        }
    }

    /** The function calls a library. */
    void begin() {
        if (!begun) {
            begun = true;
            catalog.loadableByName().forEach(this::offer);
        }
    }

    boolean hasBegun() {
        return begun;
    }

    boolean covers(String name) {
        return begun && offered.contains(name);
    }

    /** Exposes one more class. Returns false if there is none. */
    boolean advance() {
        if (!begun || waiting.isEmpty()) {
            return false;
        }
        String name = waiting.remove();
        WholeClass whole = catalog.whole(name);
        reach.cover(Part.whole(name), whole.digest());
        reach.instantiate(name);
        catalog.classes.ancestors(name).forEach(this::offer);
        whole.mentioned().stream().filter(type -> !type.equals(name)).forEach(this::offerWithSubtypes);
        catalog.classes.methods(name).forEach(reach::enter);
        return true;
    }
}
