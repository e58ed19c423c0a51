package dev.knotwork.values.raw;

import dev.knotwork.values.content.Refusal;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes objects and reaches their fields without running their classes' code, in a JVM that was given no flags.
 *
 * <p>Where reflection is not allowed it falls back on {@code sun.misc.Unsafe}, at whose first use a JVM may print a
 * warning. The {@code jdk.unsupported} classes are called by name, because javac warns of any mention of them.
 */
public final class RawObjects {
    private static final class Unsupported {
        static final Object UNSAFE = singleton("sun.misc.Unsafe", "theUnsafe");
        static final Map<String, Method> METHODS = new ConcurrentHashMap<>();
        static final MethodHandle GET_OBJECT = getter("getObject", Object.class);
        static final MethodHandle GET_BOOLEAN = getter("getBoolean", boolean.class);
        static final MethodHandle PUT_OBJECT = setter("putObject", Object.class);
        static final MethodHandle PUT_BOOLEAN = setter("putBoolean", boolean.class);

        private static MethodHandle getter(String name, Class<?> type) {
            return bind(name, MethodType.methodType(type, Object.class, long.class));
        }

        private static MethodHandle setter(String name, Class<?> type) {
            return bind(name, MethodType.methodType(void.class, Object.class, long.class, type));
        }

        private static MethodHandle bind(String name, MethodType type) {
            return reflect(() -> MethodHandles.lookup().bind(UNSAFE, name, type));
        }
    }

    private static final class Initializers {
        static final MethodHandle IS_DUE = reflect(() -> {
            Class<?> internal = Class.forName("jdk.internal.misc.Unsafe");
            MethodHandles.Lookup trusted = trustedLookup();
            return MethodHandles.collectArguments(
                    trusted.findVirtual(
                            internal, "shouldBeInitialized", MethodType.methodType(boolean.class, Class.class)),
                    0,
                    trusted.findStatic(internal, "getUnsafe", MethodType.methodType(internal)));
        });
    }

    private RawObjects() {}

    /** Whether the class's initializer has ended. Asking does not start it. */
    public static boolean isInitialized(Class<?> type) {
        try {
            return !(boolean) Initializers.IS_DUE.invokeExact(type);
        } catch (Throwable e) {
            throw impossible(e);
        }
    }

    public static Field field(Class<?> owner, String name) {
        return reflect(() -> owner.getDeclaredField(name));
    }

    public static @Nullable Object get(Field field, Object owner) {
        if (field.trySetAccessible()) {
            return reflect(() -> Optional.ofNullable(field.get(owner))).orElse(null);
        }
        return get(owner, offset(field), field.getType());
    }

    /** Each node of each tree that is passed is read by the first two ways. */
    public static @Nullable Object get(Object owner, long offset, Class<?> type) {
        try {
            if (!type.isPrimitive()) {
                return (Object) Unsupported.GET_OBJECT.invokeExact(owner, offset);
            } else if (type == boolean.class) {
                return (boolean) Unsupported.GET_BOOLEAN.invokeExact(owner, offset);
            }
        } catch (Throwable e) {
            throw impossible(e);
        }
        return unsafe("get" + suffix(type), new Class<?>[] {Object.class, long.class}, owner, offset);
    }

    public static @Nullable Object call(Method method, Object owner, Object... arguments) {
        return reflect(() -> Optional.ofNullable(method.invoke(owner, arguments)))
                .orElse(null);
    }

    public static void set(Field field, Object owner, @Nullable Object value) {
        if (field.trySetAccessible()) {
            reflect(() -> {
                field.set(owner, value);
                return owner;
            });
        } else {
            put(owner, offset(field), field.getType(), value);
        }
    }

    /** Makes throwables of a class from a message, running only the constructor of {@code Throwable} itself. */
    public static Constructor<?> bareConstructor(Class<?> throwable) {
        return skipping(throwable, reflect(() -> Throwable.class.getConstructor(String.class)));
    }

    /** Makes objects of a class whose fields are all null or zero. */
    public static Constructor<?> allocator(Class<?> type) {
        return skipping(type, reflect(Object.class::getConstructor));
    }

    private static Constructor<?> skipping(Class<?> type, Constructor<?> ofSuperclass) {
        return (Constructor<?>) askFactory(
                "newConstructorForSerialization", new Class<?>[] {Class.class, Constructor.class}, type, ofSuperclass);
    }

    /** One of the handles that the JDK offers to serialization libraries. */
    static MethodHandle serializer(String kind, Class<?> type) {
        return (MethodHandle) askFactory(kind, new Class<?>[] {Class.class}, type);
    }

    private static Object askFactory(String name, Class<?>[] parameters, Object... arguments) {
        return reflect(() -> {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            return factory.getMethod(name, parameters)
                    .invoke(factory.getMethod("getReflectionFactory").invoke(null), arguments);
        });
    }

    /** For code that can only run out of stack or memory. */
    public static Error impossible(Throwable thrown) {
        return thrown instanceof Error error ? error : new AssertionError(thrown);
    }

    public static Object allocate(Class<?> type) {
        return Objects.requireNonNull(unsafe("allocateInstance", new Class<?>[] {Class.class}, type));
    }

    /** The JDK's own lookup, which may link anything in any class. */
    public static MethodHandles.Lookup trustedLookup() {
        Field field = field(MethodHandles.Lookup.class, "IMPL_LOOKUP");
        long offset = (Long) Objects.requireNonNull(unsafe("staticFieldOffset", new Class<?>[] {Field.class}, field));
        return (MethodHandles.Lookup) Objects.requireNonNull(get(MethodHandles.Lookup.class, offset, Object.class));
    }

    public static long offset(Field field) {
        return (Long) Objects.requireNonNull(unsafe("objectFieldOffset", new Class<?>[] {Field.class}, field));
    }

    /** Each node of each tree that is received is written by the first two ways. */
    public static void put(Object owner, long offset, Class<?> type, @Nullable Object value) {
        // Unsafe checks nothing, so the cast is all that guards the heap.
        Object checked = type.isPrimitive() ? value : type.cast(value);
        try {
            if (!type.isPrimitive()) {
                Unsupported.PUT_OBJECT.invokeExact(owner, offset, checked);
                return;
            } else if (type == boolean.class && checked instanceof Boolean flag) {
                Unsupported.PUT_BOOLEAN.invokeExact(owner, offset, flag.booleanValue());
                return;
            }
        } catch (Throwable e) {
            throw impossible(e);
        }
        unsafe("put" + suffix(type), new Class<?>[] {Object.class, long.class, type}, owner, offset, checked);
    }

    public interface Reflection<T> {
        T run() throws ReflectiveOperationException;
    }

    public static <T> T reflect(Reflection<T> action) {
        try {
            return action.run();
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new Refusal(Objects.requireNonNullElse(e.getCause(), e).toString());
        }
    }

    private static @Nullable Object unsafe(String name, Class<?>[] parameters, @Nullable Object... arguments) {
        Object unsafe = Unsupported.UNSAFE;
        Method method = Unsupported.METHODS.computeIfAbsent(
                name, _ -> reflect(() -> unsafe.getClass().getMethod(name, parameters)));
        return reflect(() -> Optional.ofNullable(method.invoke(unsafe, arguments)))
                .orElse(null);
    }

    private static Object singleton(String owner, String name) {
        return Objects.requireNonNull(get(field(reflect(() -> Class.forName(owner)), name), owner));
    }

    private static String suffix(Class<?> type) {
        String name = type.getName();
        return Character.toUpperCase(name.charAt(0)) + name.substring(1);
    }
}
