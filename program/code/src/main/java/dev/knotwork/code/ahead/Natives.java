package dev.knotwork.code.ahead;

import dev.knotwork.code.classfile.Scalars;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The methods that are called for real, because they can change nothing, and stand-ins for the JVM's own. */
final class Natives {
    /** The method has no stand-in, or must not be called with these arguments. */
    static final Object DECLINED = new Object();

    /** These read or change something besides their arguments. */
    private static final Pattern IMPURE = Pattern.compile(
            "random.*|now|dateNow|system.*|tick.*|set.*|register.*|refresh|get(Integer|Long|Boolean|Default)|stream|chars");

    private static final Pattern ABOUT_CLASS = Pattern.compile(
            "is[A-Z].*|get(Name|SimpleName|ComponentType|Superclass|Modifiers|DeclaringClass)|hashCode");

    private static final Pattern UNSAFE_ACCESS =
            Pattern.compile("(get|put|compareAndSet)(Int|Long|Reference)(Volatile|Acquire|Release|Opaque|Plain)?");

    private final ShadowHeap heap;

    Natives(ShadowHeap heap) {
        this.heap = heap;
    }

    static boolean isScalar(Object value) {
        return Scalars.contains(value.getClass()) || (value instanceof Enum && isJdks(value.getClass()));
    }

    private static boolean isJdks(Class<?> type) {
        return type.getClassLoader() == null;
    }

    static boolean isValueMethod(Code code) {
        Class<?> owner = code.owner.type;
        if (!Modifier.isPublic(code.modifiers & owner.getModifiers()) || code.result == 'V') {
            return false;
        }
        return owner == Class.class
                ? ABOUT_CLASS.matcher(code.name).matches()
                : (Scalars.contains(owner) || owner == Math.class || owner == StrictMath.class)
                        && !IMPURE.matcher(code.name).matches();
    }

    /** Calls a {@link Treatment#VALUE} or {@link Treatment#NUMERIC} method, if all its arguments are values. */
    @Nullable
    Object callIfValues(Code code, @Nullable Object[] arguments) {
        if (code.parameters.length == 1
                && code.parameters[0] != 'L'
                && code.name.equals("valueOf")
                && code.owner.type.isInstance(Kinds.box(arguments[0], code.parameters[0]))) {
            return Kinds.box(arguments[0], code.parameters[0]);
        }
        @Nullable Object[] real = new Object[arguments.length];
        for (int i = 0; i < real.length; i++) {
            real[i] = code.parameters[i] == 'L'
                    ? valueOf(arguments[i], code)
                    : Kinds.box(arguments[i], code.parameters[i]);
            if (real[i] == DECLINED || real[i] instanceof Unknown) {
                return real[i];
            }
        }
        return call(code, real);
    }

    /** A string may also be given an array of values, as by {@code format}. */
    private @Nullable Object valueOf(@Nullable Object argument, Code code) {
        if (argument == null || argument instanceof Unknown || isScalar(argument)) {
            return heap.isSpoiled(argument) ? Unknown.VALUE : argument;
        }
        if (code.owner.type == String.class && argument.getClass().isArray()) {
            Object array = heap.realize(argument);
            boolean ofValues = !(array instanceof @Nullable Object[] elements)
                    || Arrays.stream(elements).allMatch(element -> element == null || isScalar(element));
            return ofValues ? array : DECLINED;
        }
        return DECLINED;
    }

    /** @param real boxed, with the receiver first */
    static @Nullable Object call(Code code, @Nullable Object[] real) {
        try {
            Method method = code.reflected;
            if (method == null) {
                method = code.owner.type.getDeclaredMethod(
                        code.name,
                        code.method.methodTypeSymbol().parameterList().stream()
                                .map(code.owner::resolve)
                                .toArray(Class<?>[]::new));
                method.trySetAccessible();
                code.reflected = method;
            }
            Object result = code.isStatic
                    ? method.invoke(null, real)
                    : method.invoke(real[0], Arrays.copyOfRange(real, 1, real.length));
            return Kinds.unbox(result, code.result);
        } catch (InvocationTargetException thrown) {
            throw Halt.THROWS;
        } catch (ReflectiveOperationException | LinkageError inaccessible) {
            return DECLINED;
        }
    }

    /** Stands in for a native method, whose arguments are all known. */
    @Nullable
    Object standIn(Code code, @Nullable Object[] arguments) {
        Object first = arguments.length == 0 ? null : arguments[0];
        if (code.owner.type.getName().equals("jdk.internal.misc.Unsafe")) {
            return unsafe(code, arguments);
        }
        if (first == null || first instanceof Closure) {
            return DECLINED;
        }
        return switch (code.owner.type.getName() + "." + code.name) {
            case "java.lang.Object.getClass" -> first.getClass();
            case "java.lang.Object.clone" -> heap.cloneOf(first);
            case "java.lang.Object.hashCode", "java.lang.System.identityHashCode" ->
                heap.isMadeHere(first) ? Unknown.VALUE : Long.valueOf(System.identityHashCode(first));
            case "java.lang.Class.isInstance" ->
                Kinds.bits(arguments[1] != null && ((Class<?>) first).isAssignableFrom(Closure.classOf(arguments[1])));
            case "java.lang.reflect.Array.newArray" -> HeapOps.newArray(heap, (Class<?>) first, arguments[1]);
            case "java.lang.reflect.Array.getLength" -> Long.valueOf(Array.getLength(first));
            case "java.lang.System.arraycopy" -> copy(first, HeapOps.present(arguments[2]), arguments);
            default -> DECLINED;
        };
    }

    private @Nullable Object copy(Object from, Object to, @Nullable Object[] arguments) {
        char kind = Shape.of(from.getClass()).elementKind;
        int source = Kinds.asInt(arguments[1]);
        int target = Kinds.asInt(arguments[3]);
        int length = Kinds.asInt(arguments[4]);
        for (int n = 0; n < length; n++) {
            int i = target > source ? length - 1 - n : n;
            Object value = heap.read(from, HeapOps.offsetIn(from, source + i, kind), kind);
            heap.write(to, HeapOps.offsetIn(to, target + i, kind), kind, value);
        }
        return null;
    }

    /** Atomics, seeded generators and concurrent maps come down to these. Only an access to a whole field is followed. */
    private @Nullable Object unsafe(Code code, @Nullable Object[] arguments) {
        if (code.name.endsWith("Fence")) {
            return null;
        }
        if (arguments.length < 3
                || code.parameters[1] != 'L'
                || !UNSAFE_ACCESS.matcher(code.name).matches()) {
            return DECLINED;
        }
        Object base = arguments[1];
        long offset = Kinds.asLong(arguments[2]);
        char kind = arguments.length == 3 ? code.result : code.parameters[3];
        if (base == null || !hasPlace(base, offset, kind)) {
            return DECLINED;
        }
        Object old = heap.read(base, offset, kind);
        if (arguments.length == 3) {
            return old;
        }
        if (arguments.length == 4) {
            heap.write(base, offset, kind, arguments[3]);
            return null;
        }
        if (old instanceof Unknown) {
            return DECLINED;
        }
        boolean same = kind == 'L'
                ? old == arguments[3]
                : kind == 'I'
                        ? Kinds.asInt(old) == Kinds.asInt(arguments[3])
                        : Kinds.asLong(old) == Kinds.asLong(arguments[3]);
        if (same) {
            heap.write(base, offset, kind, arguments[4]);
        }
        return Kinds.bits(same);
    }

    private static boolean hasPlace(Object base, long offset, char kind) {
        Shape shape = Shape.of(base.getClass());
        return shape.type.isArray()
                ? shape.elementKind == kind
                        && offset >= shape.offsetOf(0)
                        && offset < shape.offsetOf(Array.getLength(base))
                : Arrays.stream(shape.instanceFields())
                        .anyMatch(field -> field.offset() == offset && field.kind() == kind);
    }
}
