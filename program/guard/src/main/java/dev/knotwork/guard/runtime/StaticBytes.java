package dev.knotwork.guard.runtime;

import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a program's static fields keep alive, caches included. */
public final class StaticBytes {
    /** The walk needs memory for each object, so it stops here, and what is left is taken to be three times as much. */
    private static final int MOST_OBJECTS = 1_000_000;

    private static final int HEADER_BYTES = 12;
    private static final int REFERENCE_BYTES = 4;

    private final Set<Object> seen = Initializer.identitySet();
    private final ArrayDeque<Object> open = new ArrayDeque<>();
    private long bytes;

    private StaticBytes() {}

    /** Zero on a plain JDK. */
    public static long of(StaticState program) {
        StaticBytes walk = new StaticBytes();
        for (Layout type : program.initializedClasses()) {
            walk.addFields(type, type.type, true);
        }
        while (!walk.open.isEmpty() && walk.seen.size() < MOST_OBJECTS) {
            walk.visit(walk.open.removeFirst());
        }
        return walk.open.isEmpty() ? walk.bytes : 4 * walk.bytes;
    }

    private void add(@Nullable Object object) {
        if (object == null || seen.size() >= MOST_OBJECTS || !seen.add(object)) {
            return;
        }
        bytes += HEADER_BYTES;
        Class<?> element = object.getClass().getComponentType();
        if (element != null) {
            bytes += (long) Array.getLength(object) * sizeOf(element);
        }
        if (object instanceof String text) {
            bytes += 2 * HEADER_BYTES + text.length();
        } else if (Layout.canChange(object)) {
            open.add(object);
        }
    }

    private void visit(Object object) {
        if (object instanceof @Nullable Object[] array) {
            for (Object element : array) {
                add(element);
            }
        } else {
            for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
                addFields(Layout.of(type), object, false);
            }
        }
    }

    private void addFields(Layout type, Object base, boolean statics) {
        for (Layout.Slot field : type.declared()) {
            if (Modifier.isStatic(field.modifiers()) == statics) {
                bytes += field.isReference() ? REFERENCE_BYTES : Long.BYTES;
                add(field.valueIn(base));
            }
        }
    }

    private static int sizeOf(Class<?> element) {
        return switch (element.getName()) {
            case "byte", "boolean" -> Byte.BYTES;
            case "short", "char" -> Short.BYTES;
            case "long", "double" -> Long.BYTES;
            default -> REFERENCE_BYTES;
        };
    }
}
