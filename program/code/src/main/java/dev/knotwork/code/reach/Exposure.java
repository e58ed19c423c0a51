package dev.knotwork.code.reach;

import dev.knotwork.code.library.Classes;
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
    private final Set<String> outlined = new HashSet<>();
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
            String main = catalog.classes.mainClass();
            if (!reach.isFrozen && catalog.libraries.isProvider(catalog.classes, main)) {
                offer(main.replace('.', '/'));
            }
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
        if (!reach.isFrozen) {
            outlineAround(name);
        }
        return true;
    }

    /** Reflection also leads to a class's neighbours. Their data counts, and their methods are checked if they run. */
    private void outlineAround(String name) {
        Outline outline = new Outline(catalog.classes, name);
        outline.members().forEach(this::outline);
        outline.outer().ifPresent(this::outlineOutwards);
        for (String inside = Classes.packageOf(name); !inside.isEmpty(); inside = Classes.packageOf(inside)) {
            outline(inside + "/package-info");
        }
    }

    private void outlineOutwards(String name) {
        if (catalog.isOwn(name)) {
            outline(name);
            new Outline(catalog.classes, name).outer().ifPresent(this::outlineOutwards);
        }
    }

    private void outline(String name) {
        if (catalog.isOwn(name) && outlined.add(name)) {
            Outline outline = new Outline(catalog.classes, name);
            reach.cover(new Part(Part.Kind.OUTLINE, name), outline.digest());
            reach.initialize(name);
            catalog.classes.ancestors(name).forEach(this::outline);
            outline.namedInAnnotations().forEach(this::offerWithSubtypes);
        }
    }
}
