package dev.knotwork.code.reads;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** The JDK's methods that are known only to read the arrays and the containers of plain data. */
final class JdkReads {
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
            "subList",
            "stream");

    private static final Set<String> OF_NUMBERS =
            Set.of("stream", "copyOf", "copyOfRange", "binarySearch", "equals", "mismatch", "hashCode", "toString");

    private static final Set<String> STREAMS =
            Set.of("java/util/stream/DoubleStream", "java/util/stream/LongStream", "java/util/stream/IntStream");

    /** What comes out of these has been through their lambda. */
    private static final Set<String> ENDING_STREAMS =
            Set.of("map", "mapToDouble", "mapToLong", "mapToInt", "forEach", "anyMatch", "allMatch", "noneMatch");

    private JdkReads() {}

    /** Whether an instance method only reads its container, view, iterator or entry. What it returns may be a part. */
    static boolean readsContainer(String name) {
        return OF_CONTAINERS.contains(name);
    }

    /**
     * What a method of a container or a stream does, given a lambda that would throw before it saw a part. It is null for any
     * other method. No class of the program's that is a part is a collection or a stream.
     */
    static @Nullable PartUse withBlindLambda(String owner, String name) {
        if (owner.equals("java/util/stream/Stream")) {
            return name.equals("filter") ? PartUse.RETURNS : ENDING_STREAMS.contains(name) ? PartUse.READS : null;
        }
        return name.equals("forEach") && owner.matches("java/util/\\w*(List|Map|Set|Collection)")
                ? PartUse.READS
                : null;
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
