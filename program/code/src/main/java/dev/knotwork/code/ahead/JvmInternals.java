package dev.knotwork.code.ahead;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JVM's internals that the interpreter needs: fields by their offsets, bare objects, and a lambda's constants. */
final class JvmInternals {
    private static final Object UNSAFE;

    static {
        try {
            // The launcher opens only java.lang, since the cache of loaded classes is tied to the flags.
            Method open = Module.class.getDeclaredMethod("implAddOpens", String.class, Module.class);
            open.setAccessible(true);
            open.invoke(Object.class.getModule(), "jdk.internal.misc", JvmInternals.class.getModule());
            open.invoke(Object.class.getModule(), "jdk.internal.reflect", JvmInternals.class.getModule());
            UNSAFE = Class.forName("jdk.internal.misc.Unsafe")
                    .getMethod("getUnsafe")
                    .invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Running ahead needs JDK 25", e);
        }
    }

    private static final MethodHandle GET_REFERENCE = getter("getReference", Object.class);
    private static final MethodHandle GET_LONG = getter("getLong", long.class);
    private static final MethodHandle GET_INT = getter("getInt", int.class);
    private static final MethodHandle GET_SHORT = getter("getShort", short.class);
    private static final MethodHandle GET_BYTE = getter("getByte", byte.class);
    private static final MethodHandle PUT_REFERENCE = putter("putReference", Object.class);
    private static final MethodHandle PUT_LONG = putter("putLong", long.class);
    private static final MethodHandle PUT_INT = putter("putInt", int.class);
    private static final MethodHandle PUT_SHORT = putter("putShort", short.class);
    private static final MethodHandle PUT_BYTE = putter("putByte", byte.class);
    private static final MethodHandle ALLOCATE = unsafe("allocateInstance", methodType(Object.class, Class.class));

    private JvmInternals() {}

    private static MethodHandle getter(String name, Class<?> type) {
        return unsafe(name, methodType(type, Object.class, long.class));
    }

    private static MethodHandle putter(String name, Class<?> type) {
        return unsafe(name, methodType(void.class, Object.class, long.class, type));
    }

    private static MethodHandle unsafe(String name, MethodType type) {
        try {
            return MethodHandles.lookup().bind(UNSAFE, name, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Unsafe has no " + name, e);
        }
    }

    /** The caller must have checked that the object has a field or an element of that kind there. */
    static @Nullable Object read(Object base, long offset, char kind) {
        try {
            if (kind == 'L') {
                return (Object) GET_REFERENCE.invokeExact(base, offset);
            }
            long bits = switch (kind) {
                case 'J', 'D' -> (long) GET_LONG.invokeExact(base, offset);
                case 'I', 'F' -> (int) GET_INT.invokeExact(base, offset);
                case 'S' -> (short) GET_SHORT.invokeExact(base, offset);
                case 'C' -> (char) (short) GET_SHORT.invokeExact(base, offset);
                default -> (byte) GET_BYTE.invokeExact(base, offset);
            };
            return bits;
        } catch (Throwable e) {
            throw unexpected(e);
        }
    }

    /** Only for new objects, which no other thread can see. */
    static void write(Object base, long offset, char kind, @Nullable Object value) {
        long bits = kind == 'L' ? 0 : Kinds.asLong(value);
        try {
            switch (kind) {
                case 'L' -> {
                    PUT_REFERENCE.invokeExact(base, offset, value);
                }
                case 'J', 'D' -> {
                    PUT_LONG.invokeExact(base, offset, bits);
                }
                case 'I', 'F' -> {
                    PUT_INT.invokeExact(base, offset, (int) bits);
                }
                case 'S', 'C' -> {
                    PUT_SHORT.invokeExact(base, offset, (short) bits);
                }
                default -> {
                    PUT_BYTE.invokeExact(base, offset, (byte) bits);
                }
            }
        } catch (Throwable e) {
            throw unexpected(e);
        }
    }

    static Object allocate(Class<?> type) {
        try {
            return (Object) ALLOCATE.invokeExact(type);
        } catch (Throwable abstractClass) {
            throw Halt.UNSUPPORTED;
        }
    }

    /** The same, but with the error of an initializer that fails. */
    static Object allocateOrThrow(Class<?> type) {
        try {
            return (Object) ALLOCATE.invokeExact(type);
        } catch (Throwable e) {
            throw unexpected(e);
        }
    }

    /** Errors pass as they are, since callers act on a lack of stack or memory. */
    private static RuntimeException unexpected(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return new IllegalStateException(thrown);
    }

    static long offsetOf(Field field) {
        return (Long) ask(UNSAFE, "objectFieldOffset", new Class<?>[] {Field.class}, field);
    }

    /** It serves static fields too, whose base is their class. */
    static long offsetOf(Class<?> type, String field) {
        return (Long) ask(UNSAFE, "objectFieldOffset", new Class<?>[] {Class.class, String.class}, type, field);
    }

    static long arrayBase(Class<?> type) {
        return ((Number) askAbout("arrayBaseOffset", type)).longValue();
    }

    static int arrayScale(Class<?> type) {
        return (Integer) askAbout("arrayIndexScale", type);
    }

    static boolean isInitialized(Class<?> type) {
        return !(Boolean) askAbout("shouldBeInitialized", type);
    }

    private static Object askAbout(String method, Class<?> type) {
        return ask(UNSAFE, method, new Class<?>[] {Class.class}, type);
    }

    private static Object ask(Object target, String method, Class<?>[] types, Object... arguments) {
        try {
            return target.getClass().getMethod(method, types).invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** The owner, name and descriptor of each method that a class names. A lambda's class has no file to read. */
    static List<String[]> methodsNamedBy(Class<?> type) throws ReflectiveOperationException {
        Method getter = Class.class.getDeclaredMethod("getConstantPool");
        getter.setAccessible(true);
        Object pool = getter.invoke(type);
        Class<?>[] index = {int.class};
        List<String[]> methods = new ArrayList<>();
        int size = (Integer) ask(pool, "getSize", new Class<?>[0]);
        for (int at = 1; at < size; at++) {
            if (ask(pool, "getTagAt", index, at).toString().endsWith("METHODREF")) {
                methods.add((String[]) ask(pool, "getMemberRefInfoAt", index, at));
            }
        }
        return methods;
    }
}
