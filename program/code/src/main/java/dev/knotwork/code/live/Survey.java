package dev.knotwork.code.live;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.form.RawObjects;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link Reading} of all that can change under some static fields. A library's objects are only searched for the
 * authors', since what they keep for themselves may be a cache.
 */
final class Survey {
    /** @param via null inside a library's object */
    private record Step(Object object, @Nullable Symbol via) {}

    /** Where a thread-local was found. */
    record Place(Symbol root, Symbol via) {}

    final List<Reading> readings = new ArrayList<>();
    final IdentityHashMap<ThreadLocal<?>, Place> locals = new IdentityHashMap<>();

    private final Set<String> authored;
    private final Map<Field, Symbol> names = new HashMap<>();
    private final Deque<Step> open = new ArrayDeque<>();
    private Set<Object> seen = Set.of();

    Survey(Set<String> authored) {
        this.authored = authored;
    }

    void addStatics(Class<?> type, Predicate<String> named) {
        for (Field field : Fields.declared(type, true)) {
            Object constant = field.isEnumConstant() ? RawObjects.get(field, type) : null;
            if (constant != null && named.test(field.getName())) {
                Fields.of(constant).stream().filter(this::isAuthored).forEach(own -> add(nameOf(own), constant, own));
            } else if (!field.isSynthetic() && named.test(field.getName())) {
                add(nameOf(field), type, field);
            }
        }
    }

    void repeat(Reading stale) {
        if (stale.field == null) {
            add(new Place(stale.root, stale.via), stale.owner);
        } else {
            add(stale.root, stale.owner, stale.field);
        }
    }

    void add(Place place, @Nullable Object object) {
        walk(place.root, () -> follow(object, place.via));
    }

    private void add(Symbol root, Object owner, Field field) {
        walk(root, () -> read(root, owner, field));
    }

    private void walk(Symbol root, Runnable start) {
        seen = Captures.identitySet();
        start.run();
        while (!open.isEmpty()) {
            Step step = open.remove();
            readContent(root, step);
            if (step.object instanceof ThreadLocal<?> local && step.via != null) {
                locals.put(local, new Place(root, step.via));
            }
            for (Field field : Fields.of(step.object)) {
                Class<?> owner = field.getDeclaringClass();
                if (isAuthored(field)) {
                    read(root, step.object, field);
                } else if (Fields.isBundled(owner) && !field.getType().isPrimitive()) {
                    // A hidden class is a lambda's, whose fields are what it captured.
                    follow(RawObjects.get(field, step.object), owner.isHidden() ? step.via : null);
                }
            }
        }
    }

    private void read(Symbol root, Object owner, Field field) {
        if (!Fields.isFinal(field)) {
            readings.add(new Reading(root, nameOf(field), owner, field));
        }
        follow(RawObjects.get(field, owner), nameOf(field));
    }

    private void readContent(Symbol root, Step step) {
        try {
            Object content = Reading.contentOf(step.object);
            if (content != null
                    && step.via != null
                    && !Fields.isFrozen(step.object)
                    && !Fields.isWrapper(step.object)) {
                Reading reading = new Reading(root, step.via, step.object, null);
                if (reading.hasChanged()) {
                    return; // It is a view that makes new elements each time.
                }
                readings.add(reading);
            }
            if (content instanceof Object[] parts) {
                for (Object part : parts) {
                    follow(part, step.via);
                }
            }
        } catch (RuntimeException _) {
            // It cannot be listed, so no function lists it either.
        }
    }

    /** An enum's constants are surveyed with their own class. */
    private void follow(@Nullable Object object, @Nullable Symbol via) {
        if (object != null && !Fields.isValue(object) && seen.add(object)) {
            open.add(new Step(object, via));
        }
    }

    private boolean isAuthored(Field field) {
        return authored.contains(nameOf(field).owner());
    }

    private Symbol nameOf(Field field) {
        return names.computeIfAbsent(
                field,
                _ -> new Symbol(
                        Fields.nameOf(field.getDeclaringClass()),
                        field.getName(),
                        field.getType().descriptorString()));
    }
}
