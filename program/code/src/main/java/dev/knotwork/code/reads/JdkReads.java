package dev.knotwork.code.reads;

import java.util.Arrays;
import java.util.Set;
import org.objectweb.asm.Type;

/** The JDK's methods that are known only to read the arrays and the containers of plain data. */
final class JdkReads {
    static final Set<String> ABOVE_CONTAINERS =
            Set.of("java/lang/Object", "java/lang/Iterable", "java/lang/Cloneable", "java/io/Serializable");

    /** None hands an element to other code, as {@code contains} does to {@code equals}. Keys cannot change. */
    private static final Set<String> OF_CONTAINERS = Set.of(
            "get",
            "getOrDefault",
            "getFirst",
            "getLast",
            "size",
            "isEmpty",
            "isPresent",
            "containsKey",
            "iterator",
            "hasNext",
            "next",
            "keySet",
            "values",
            "entrySet",
            "getKey",
            "getValue",
            "first",
            "last",
            "floor",
            "ceiling",
            "lower",
            "higher",
            "firstKey",
            "lastKey",
            "floorKey",
            "ceilingKey",
            "lowerKey",
            "higherKey",
            "firstEntry",
            "lastEntry",
            "floorEntry",
            "ceilingEntry",
            "lowerEntry",
            "higherEntry",
            "headMap",
            "tailMap",
            "subMap",
            "subList");

    private static final Set<String> OF_NUMBERS =
            Set.of("stream", "copyOf", "copyOfRange", "binarySearch", "equals", "mismatch", "hashCode", "toString");

    private static final Set<String> STREAMS =
            Set.of("java/util/stream/DoubleStream", "java/util/stream/LongStream", "java/util/stream/IntStream");

    private JdkReads() {}

    /** Whether an instance method only reads its container, view, iterator or entry. What it returns may be a part. */
    static boolean readsContainer(String name) {
        return OF_CONTAINERS.contains(name);
    }

    /** Whether a static method only reads arrays of primitives, and returns nothing that leads to them but a stream. */
    static boolean readsNumbers(String owner, String name, String descriptor) {
        return (owner.equals("java/util/Arrays")
                        ? OF_NUMBERS.contains(name)
                        : STREAMS.contains(owner) && name.equals("of"))
                && Arrays.stream(Type.getArgumentTypes(descriptor))
                        .allMatch(type -> type.getSort() < Type.ARRAY || isNumbers(type));
    }

    static boolean isNumbers(Type type) {
        return type.getSort() == Type.ARRAY
                && type.getDimensions() == 1
                && type.getElementType().getSort() != Type.OBJECT;
    }
}
