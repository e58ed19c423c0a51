package dev.knotwork.guard.runtime;

import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a caller's scoped values out of class initializers. Which call is the first to use a class differs from worker to
 * worker, and from run to run, so what that call has bound must not end up in a static field.
 */
public final class ScopedReads {
    /** The classes whose initializers have found each one unbound on a worker. */
    private static final class Unbound {
        static final Map<ScopedValue<?>, Set<String>> READERS = Collections.synchronizedMap(new WeakHashMap<>());
    }

    private static volatile boolean anyWasUnbound;

    private ScopedReads() {}

    public static void reading(ScopedValue<?> key) {
        if (!Marks.isStarted()
                || !(Scope.current() instanceof Initializer running)
                || running.isOpaque()
                || running.bound.contains(key)) {
            return;
        }
        Layout layout = Layout.of(running.type());
        StaticState program = layout.program;
        if (program == null || !isAskedByWatchedCode()) {
            return;
        }
        boolean isBound = Scope.asRuntime(key::isBound);
        if (program.place == StaticState.Place.MAIN) {
            if (isBound) {
                String place = Writer.find().place();
                layout.declared().stream()
                        .filter(field -> Modifier.isStatic(field.modifiers()))
                        .forEach(field -> program.recordAssigned(field, place));
            }
        } else if (isBound) {
            throw Rules.refuse(program, Wording.ofScopedRead(Writer.find()), null);
        } else if (!isOwnKey(layout, key)) {
            anyWasUnbound = true;
            Unbound.READERS
                    .computeIfAbsent(key, _ -> ConcurrentHashMap.newKeySet())
                    .add(layout.type.getName());
        }
    }

    /** In a process of its own, the code that it is bound for might be the first to use a class that has read it here. */
    public static void binding(ScopedValue<?> key) {
        if (Marks.isStarted() && Scope.current() instanceof Initializer running) {
            running.bound.add(key);
        } else if (anyWasUnbound && Unbound.READERS.containsKey(key)) {
            Set<String> doubted = new HashSet<>(Unbound.READERS.getOrDefault(key, Set.of()));
            callers().forEach(caller -> doubted.remove(caller.getName()));
            if (!doubted.isEmpty()) {
                Writer writer = Writer.find();
                throw Rules.refuse(writer.program(), Wording.ofScopedBinding(Collections.min(doubted), writer), null);
            }
        }
    }

    /** Nobody can bind it before its class is initialized. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isOwnKey(Layout reader, ScopedValue<?> key) {
        return reader.declared().stream()
                .anyMatch(field -> Modifier.isStatic(field.modifiers()) && field.valueIn(reader.type) == key);
    }

    private static boolean isAskedByWatchedCode() {
        return callers().stream()
                .filter(caller -> caller != ScopedReads.class && caller != ScopedValue.class)
                .limit(1)
                .map(Layout::of)
                .anyMatch(caller ->
                        caller.program != null && caller.author != Layout.Author.KNOTWORK && !caller.isOpaque);
    }

    private static List<Class<?>> callers() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                        .toList());
    }
}
