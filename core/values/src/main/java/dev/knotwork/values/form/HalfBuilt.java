package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds objects whose constructors may still be at work. Their final fields can change, so nothing that holds one may be
 * remembered by its identity. That changes no encoding.
 */
final class HalfBuilt {
    private final Forms forms;

    /** It has only the classes that have any, and so is nearly always empty. */
    private final Map<Class<?>, List<Field>> lateFields = new ConcurrentHashMap<>();

    HalfBuilt(Forms forms) {
        this.forms = forms;
    }

    /** Comes before any object of the class is encoded. */
    void meet(Class<?> type) {
        List<Field> late = forms.values().program.lateFields(type);
        if (!late.isEmpty()) {
            late.forEach(field -> field.setAccessible(true));
            lateFields.put(type, late);
        }
    }

    /** For a value that has been walked, so that all its classes have been met. */
    boolean mayBeIn(@Nullable Object value) {
        if (value == null || lateFields.isEmpty()) {
            return false;
        }
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> open = new ArrayDeque<>(List.of(value));
        while (!open.isEmpty()) {
            Object next = open.removeLast();
            Form form = Forms.isLeaf(next.getClass()) || !seen.add(next) ? null : forms.formIfAny(next.getClass());
            if (form != null) {
                if (lateFields.getOrDefault(next.getClass(), List.of()).stream()
                        .anyMatch(field -> isUnset(field, next))) {
                    return true;
                }
                for (Object part : form.parts(next)) {
                    if (part != null) {
                        open.add(part);
                    }
                }
            }
        }
        return false;
    }

    private static boolean isUnset(Field field, Object owner) {
        Object unset = Array.get(Array.newInstance(field.getType(), 1), 0);
        return RawObjects.reflect(() -> Objects.equals(unset, field.get(owner)));
    }
}
