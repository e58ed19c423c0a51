package dev.knotwork.guard.runtime;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running class initializer. When it ends, all that the class's static fields reach becomes shared. */
final class Initializer extends Scope {
    private final Layout layout;

    /** What it has stored in other classes' state. That is marked at its end, since it may still be building it. */
    private final Set<Object> stored = identitySet();

    private Initializer(Class<?> type) {
        super(Kind.INITIALIZER, "The initializer of " + type.getName());
        layout = Layout.of(type);
    }

    static void begin(Class<?> type) {
        new Initializer(type).enter();
        Initializers.begin(type);
    }

    /** If this throws, it is called again as for an initializer that failed. */
    static void end(Class<?> type, boolean succeeded) {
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
        if (program == null || layout.isOpaque || !Marks.isStarted()) {
            return;
        }
        program.register(layout);
        Marks.Marking marking = new Marks.Marking(unfinished());
        layout.forEachStatic((field, value) ->
                marking.add(value, field.holdsCache(value) || layout.isCache ? Marks.CACHED : Marks.SHARED));
        stored.forEach(value -> marking.add(value, Marks.CACHED));
        marking.finish();
    }

    /** What the program's initializers further up the stack are still building. This class may have kept some of it. */
    private Set<Object> unfinished() {
        Set<Object> found = identitySet();
        ArrayDeque<Object> open = new ArrayDeque<>();
        for (Scope scope = outer();
                layout.author == Layout.Author.PROGRAM && scope instanceof Initializer above;
                scope = scope.outer()) {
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

    /** A library's classes may set each other up, as when each one enters itself in a registry. */
    static boolean allowsAnything(@Nullable Object value) {
        if (current() instanceof Initializer running && running.layout.author == Layout.Author.LIBRARY) {
            if (value != null) {
                running.stored.add(value);
            }
            return true;
        }
        return false;
    }

    static Set<Object> identitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>(4));
    }
}
