package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.raw.FieldAccess;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the declarations of an ordinary class say about how its objects are made and compared. */
public final class ObjectClasses {
    private ObjectClasses() {}

    static Supplier<Object> allocatorOf(Class<?> type, @Nullable FieldAccess direct) {
        if (direct != null) {
            return () -> direct.allocate(type);
        }
        Constructor<?> bare = RawObjects.allocator(type);
        return () -> RawObjects.reflect(bare::newInstance);
    }

    public static Class<?> ownerOfEquals(Class<?> type) {
        return RawObjects.reflect(() -> type.getMethod("equals", Object.class)).getDeclaringClass();
    }

    static boolean comparesByIdentity(Class<?> type, Values values) {
        Class<?> owner = ownerOfEquals(type);
        return owner == Object.class
                || (!Member.isJdk(owner)
                        && values.program
                                .findings()
                                .holds(
                                        owner,
                                        "equals looks at nothing",
                                        files -> FieldUse.equalsLooksAtNothing(owner, files)));
    }

    /** Whether the class keeps a table of its instances, from which it would hand out the same one again. */
    static boolean keepsRegistry(Class<?> type) {
        return Arrays.stream(type.getDeclaredFields())
                .filter(field -> Modifier.isStatic(field.getModifiers()) && Map.class.isAssignableFrom(field.getType()))
                .map(Field::getGenericType)
                .anyMatch(table -> Slot.of(table).argument(1).type == type);
    }

    static Refusal refuseInterned(Class<?> type) {
        return new Refusal(type.getTypeName() + " keeps a table of its instances and has no equals, so a copy would"
                + " differ from the one in the table. Give it equals and hashCode, or a dev.knotwork.Codec");
    }
}
