package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable object that holds NaN, and whose {@code equals} compares numbers by {@code ==}, equals only itself. So it must
 * keep its identity, as one without {@code equals} does.
 */
final class NanHolders {
    private NanHolders() {}

    /** Whether one of these fields can hold NaN. */
    static boolean canBeIn(List<Field> fields) {
        return fields.stream()
                .map(Field::getType)
                .anyMatch(type -> type == double.class
                        || type == float.class
                        || type.isAssignableFrom(Double.class)
                        || type == Float.class);
    }

    /** @param copier makes a new object from the same {@link #reboxed} parts */
    static boolean isOne(@Nullable Object[] parts, Supplier<Object> copier) {
        try {
            return hasNan(parts) && !copier.get().equals(copier.get());
        } catch (RuntimeException _) {
            return false; // Then nobody can compare it.
        }
    }

    private static boolean hasNan(@Nullable Object[] parts) {
        for (Object part : parts) {
            if ((part instanceof Double wide && wide.isNaN()) || (part instanceof Float narrow && narrow.isNaN())) {
                return true;
            }
        }
        return false;
    }

    /** A copy has boxes of its own, which Scala's {@code equals} can tell. */
    static @Nullable Object[] reboxed(@Nullable Object[] parts) {
        return Arrays.stream(parts)
                .<@Nullable Object>map(part -> switch (part) {
                    case Double wide -> (Object) wide.doubleValue();
                    case Float narrow -> (Object) narrow.floatValue();
                    case null, default -> part;
                })
                .toArray();
    }

    /** A first answer's key does not show such an object's identity, and must stay as it is. */
    static boolean canBeKept(Values values) {
        return !values.program.hasFirstAnswers();
    }

    /** Refuses one that is about to be sent without its identity. */
    static void checkKept(Form form, Object value, Encoder out) {
        if (out.isExact() && out.namesConstants() && form.equalsOnlyItself(value) && !canBeKept(out.values)) {
            throw new Refusal(
                    "a " + form.type.getTypeName() + " in it holds NaN, so its equals would not find its copy."
                            + " A program with an acceptFirstAnswer function cannot pass such an object. Compare by"
                            + " Double.compare in that equals, or keep the missing number in another way");
        }
    }
}
