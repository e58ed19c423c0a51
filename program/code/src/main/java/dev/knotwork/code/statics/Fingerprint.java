package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import org.jspecify.annotations.Nullable;

/**
 * A hash of all that one static field leads to, which is the same in any process where that is the same. It needs no
 * flag or agent, so it sees the JDK's objects only through their methods: see {@link Contents}.
 *
 * <p>Objects may form cycles and long chains, and a hash table's order differs between processes. So the graph is not
 * hashed in the order of a walk. Each object starts with a hash of its own values, and for a few rounds takes in the
 * hashes of the objects that it holds. The fingerprint is the sum over all objects.
 */
final class Fingerprint {
    /** Two objects that have changed places are noticed if they differ within this many steps. */
    private static final int ROUNDS = 6;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Contents contents;
    private final IdentityHashMap<Object, Node> nodes = new IdentityHashMap<>();
    private final List<Node> found = new ArrayList<>();

    private static final class Node {
        final @Nullable Object object;
        Node[] parts = {};
        boolean unordered;
        long hash;
        long next;

        Node(@Nullable Object object, long hash) {
            this.object = object;
            this.hash = hash;
        }
    }

    Fingerprint(Contents contents) {
        this.contents = contents;
    }

    /** Stands for a field's null. */
    private static final Object NULL = new Object();

    /** A static field's value. There is none for a cache, or if it cannot be read, as then no function can read it. */
    static Optional<Object> valueOf(ClassLoader loader, Symbol name) {
        try {
            Field field =
                    Class.forName(name.owner().replace('/', '.'), false, loader).getDeclaredField(name.name());
            return Contents.isCache(field) || !field.trySetAccessible()
                    ? Optional.empty()
                    : Optional.of(Objects.requireNonNullElse(field.get(null), NULL));
        } catch (ReflectiveOperationException | LinkageError | ServiceConfigurationError _) {
            return Optional.empty();
        }
    }

    String of(Object value) {
        Node root = nodeOf(value == NULL ? null : value);
        for (int i = 0; i < found.size(); i++) {
            read(found.get(i));
        }
        for (int round = 0; round < ROUNDS; round++) {
            found.forEach(node -> node.next = takeIn(node));
            found.forEach(node -> node.hash = node.next);
        }
        long sum = found.stream().mapToLong(node -> node.hash).sum();
        return Long.toUnsignedString(mix(root.hash, sum), Character.MAX_RADIX);
    }

    private Node nodeOf(@Nullable Object object) {
        String text = object == null ? "null" : Contents.textOf(object);
        if (object == null || text != null) {
            return new Node(null, hash(String.valueOf(text)));
        }
        return nodes.computeIfAbsent(object, _ -> {
            Node node = new Node(object, hash(Contents.kindOf(object)));
            found.add(node);
            return node;
        });
    }

    private void read(Node node) {
        Object object = node.object;
        if (object != null && object.getClass().isArray() && !(object instanceof Object[])) {
            node.hash = mix(node.hash, hashOfPrimitives(object));
        } else if (object != null) {
            node.unordered = Contents.isUnordered(object);
            node.parts = Arrays.stream(contents.of(object)).map(this::nodeOf).toArray(Node[]::new);
        }
    }

    private static long takeIn(Node node) {
        long hash = 0;
        for (Node part : node.parts) {
            hash = node.unordered ? hash + mix(0, part.hash) : mix(hash, part.hash);
        }
        return mix(node.hash, hash);
    }

    private static long hashOfPrimitives(Object array) {
        int length = Array.getLength(array);
        long hash = length;
        for (int i = 0; i < length; i++) {
            hash = mix(
                    hash,
                    switch (array) {
                        case double[] doubles -> Double.doubleToLongBits(doubles[i]);
                        case float[] floats -> Float.floatToIntBits(floats[i]);
                        case long[] longs -> longs[i];
                        case int[] ints -> ints[i];
                        case byte[] bytes -> bytes[i];
                        case boolean[] flags -> flags[i] ? 1 : 0;
                        default -> Array.getLong(array, i);
                    });
        }
        return hash;
    }

    private static long hash(String text) {
        return text.chars().asLongStream().reduce(text.length(), Fingerprint::mix);
    }

    private static long mix(long hash, long value) {
        long mixed = (hash * MULTIPLIER + value + 1) * MULTIPLIER;
        return mixed ^ (mixed >>> 29);
    }
}
