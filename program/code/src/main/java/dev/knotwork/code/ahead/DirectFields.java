package dev.knotwork.code.ahead;

import dev.knotwork.values.raw.FieldAccess;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lends the interpreter's way of reaching fields to the encoding of values. */
public final class DirectFields implements FieldAccess {
    private DirectFields() {}

    /** Null in a JVM that was started without Knotwork's flags. */
    public static @Nullable FieldAccess ifAvailable() {
        return Lookahead.AVAILABLE ? new DirectFields() : null;
    }

    @Override
    public long offsetOf(Field field) {
        return JvmInternals.offsetOf(field);
    }

    @Override
    public @Nullable Object get(Object owner, long offset, Class<?> type) {
        char kind = Kinds.of(type);
        return Kinds.box(JvmInternals.read(owner, offset, kind), kind);
    }

    @Override
    public void set(Object owner, long offset, Class<?> type, @Nullable Object value) {
        char kind = Kinds.of(type);
        JvmInternals.write(owner, offset, kind, kind == 'L' ? value : Kinds.unbox(Objects.requireNonNull(value), kind));
    }

    @Override
    public Object allocate(Class<?> type) {
        return JvmInternals.allocateOrThrow(type);
    }
}
