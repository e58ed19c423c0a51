package dev.knotwork.guard.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running class initializer. When it ends, all that the class's static fields reach becomes shared. */
final class Initializer extends Scope {
    private final Layout layout;
    private final Class<?> outermost;

    private record Stored(Object value, int state, @Nullable String library) {}

    /** What it has stored in other classes' caches. That is marked at its end, since it may still be building it. */
    private final List<Stored> stored = new ArrayList<>();

    /** The scoped values that it has bound itself. */
    final List<ScopedValue<?>> bound = new ArrayList<>(0);

    private Initializer(Class<?> type) {
        super(Kind.INITIALIZER, "The initializer of " + type.getName());
        layout = Layout.of(type);
        outermost = current() instanceof Initializer outer ? outer.outermost : type;
    }

    static void begin(Class<?> type) {
        Initializer inner = new Initializer(type);
        StaticState program = inner.layout.program;
        if (inner.layout.author == Layout.Author.LIBRARY
                && program != null
                && program.place == StaticState.Place.WORKER) {
            program.outermost.put(type.getName(), inner.outermost.getName());
            if (current() instanceof Initializer outer) {
                program.nesting.add(outer.layout.type.getName());
            }
        }
        inner.enter();
        Initializers.begin(type);
    }

    /** If this throws, it is called again as for an initializer that failed. */
    static void end(Class<?> type, boolean succeeded) {
        if (succeeded) {
            ShownCaches.fill(Layout.of(type));
        }
        Initializers.end(type);
        if (!(current() instanceof Initializer running) || running.layout.type != type) {
            return;
        }
        running.exit();
        Refusal refusal = running.refusal();
        if (refusal != null && running.layout.program != null) {
            running.layout.program.refusedClasses.put(type.getName(), refusal);
        }
        if (succeeded) {
            if (refusal != null) {
                throw refusal;
            }
            running.share();
        }
    }

    private void share() {
        StaticState program = layout.program;
        if (program == null || !Marks.isStarted()) {
            return;
        }
        program.register(layout);
        if (layout.declaresOwnCache(true)) {
            program.hasStaticCache = true;
        }
        Marks.Marking marking = new Marks.Marking(unfinished());
        layout.forEachStatic((field, value) -> marking.addIn(field, value, Marks.SHARED, null));
        stored.forEach(each -> marking.add(each.value, each.state, each.library));
        marking.finish();
    }

    /** What the initializers further up the stack are still building. This class may have kept some of it. */
    private Set<Object> unfinished() {
        Set<Object> found = identitySet();
        ArrayDeque<Object> open = new ArrayDeque<>();
        for (Scope scope = outer(); scope instanceof Initializer above; scope = scope.outer()) {
            above.layout.forEachStatic((_, value) -> open.add(value));
        }
        while (!open.isEmpty()) {
            Object object = open.removeLast();
            if (Marks.isMarkable(object, true) && found.add(object)) {
                Layout.forEachReference(object, (_, value) -> open.add(value));
            }
        }
        return found;
    }

    Class<?> type() {
        return layout.type;
    }

    /** Whether nothing that it keeps is part of an answer, as with a logger or a class that the program vouches for. */
    boolean isOpaque() {
        return layout.isOpaque;
    }

    static boolean isRunning(Class<?> type) {
        for (Scope scope = current(); scope instanceof Initializer running; scope = scope.outer()) {
            if (running.layout.type == type) {
                return true;
            }
        }
        return false;
    }

    /** Whether a library's initializer is running, and will mark this value when it ends. */
    static boolean marksLater(Object value, int state, @Nullable String library) {
        if (current() instanceof Initializer running && running.layout.author == Layout.Author.LIBRARY) {
            Layout keeper = library == null ? Writer.find().keeper() : null;
            running.stored.add(new Stored(value, state, keeper == null ? library : keeper.cachesOf));
            return true;
        }
        return false;
    }

    static Set<Object> identitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>(4));
    }
}
