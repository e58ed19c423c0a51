package dev.knotwork.code.inputs;

import java.lang.reflect.RecordComponent;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the keys whose hash code comes from an enum of a program's authors, and so is arbitrary in plain Java. */
final class EnumKeys {
    private static final ClassValue<Optional<Class<?>>> ENUMS = new ClassValue<>() {
        @Override
        protected Optional<Class<?>> computeValue(Class<?> type) {
            return Optional.ofNullable(search(type, new HashSet<>()));
        }
    };

    private EnumKeys() {}

    /** The enum that a key is, or that it holds if it is a record. */
    static @Nullable Class<?> enumIn(Object key) {
        return ENUMS.get(key instanceof Enum<?> constant ? constant.getDeclaringClass() : key.getClass())
                .orElse(null);
    }

    private static @Nullable Class<?> search(Class<?> type, Set<Class<?>> seen) {
        Machine machine = Machine.of(type.getClassLoader());
        boolean own = machine != null && machine.isOwn(type.getName());
        if (type.isEnum()) {
            return own || type == Month.class || type == DayOfWeek.class ? type : null;
        }
        if (own && type.isRecord() && seen.add(type)) {
            for (RecordComponent component : type.getRecordComponents()) {
                Class<?> found = search(component.getType(), seen);
                if (found != null) {
                    return found;
                }
            }
        }
        return null;
    }
}
