package dev.knotwork.guard.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Puts a check in front of method handles that write, on which reflection is built too. The JDK generates their code as
 * it runs, so it cannot be woven.
 */
public final class Setters {
    private static final class Checks {
        static final MethodHandle FIELD = find("beforeField", Layout.Slot.class, Object.class, Object.class);
        static final MethodHandle STATIC = find("beforeStatic", Layout.Slot.class, Object.class);
        static final MethodHandle ELEMENT = find("beforeElement", Object.class);

        private static MethodHandle find(String name, Class<?>... parameters) {
            try {
                return MethodHandles.lookup()
                        .findStatic(Setters.class, name, MethodType.methodType(void.class, parameters));
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private Setters() {}

    /** Takes any handle on a field, of a kind from {@link MethodHandleInfo}. */
    public static MethodHandle ofField(MethodHandle handle, int kind, Class<?> owner, String name) {
        boolean isStatic = kind == MethodHandleInfo.REF_putStatic;
        if ((!isStatic && kind != MethodHandleInfo.REF_putField)
                || !(owner.getClassLoader() instanceof GuardedLoader)) {
            return handle;
        }
        Layout.Slot field = Layout.of(owner).fieldNamed(owner.getName() + "." + name);
        if (field == null || field.isVouched()) {
            return handle;
        }
        MethodHandle check = (isStatic ? Checks.STATIC : Checks.FIELD).bindTo(field);
        return MethodHandles.foldArguments(handle, check.asType(handle.type()));
    }

    public static MethodHandle ofElement(MethodHandle handle) {
        return Marks.isStarted()
                ? MethodHandles.foldArguments(
                        handle, Checks.ELEMENT.asType(handle.type().dropParameterTypes(1, 3)))
                : handle;
    }

    static void beforeField(Layout.Slot field, Object target, @Nullable Object value) {
        if (Marks.of(target) != 0) {
            Rules.field(target, value, 0, field.fullName(), 0, Setters.class);
        }
    }

    static void beforeStatic(Layout.Slot field, @Nullable Object value) {
        Rules.staticField(field, value, 0, null);
    }

    static void beforeElement(Object array) {
        Barrier.array(array);
    }
}
