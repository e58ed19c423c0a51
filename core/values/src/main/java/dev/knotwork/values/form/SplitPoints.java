package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a parallel stream cuts a container, which decides the last bits of a sum. A tree is cut at its root, and a hash
 * map's values at its middle bucket. Both depend on how the container was filled, so only a program that may use
 * parallel streams sends them.
 */
final class SplitPoints {
    // After the tag, these stand where a capacity would.
    static final int TREE = -1;
    static final int BUCKETS = -2;

    // A node of a tree has these bits.
    private static final int HAS_LEFT = 1;
    private static final int HAS_RIGHT = 2;
    private static final int IS_BLACK = 4;

    private static final Class<?> VALUES = new HashMap<>().values().getClass();
    private static final Class<?> DESCENDING = new TreeMap<>().descendingMap().getClass();
    private static final Set<Class<?>> TREES = Set.of(
            TreeMap.class,
            TreeSet.class,
            new TreeMap<>().keySet().getClass(),
            new TreeMap<>().values().getClass());

    /** Only the first use of these may make a client's JVM print a warning. */
    private static final class Tree {
        static final Member ROOT = new Member(RawObjects.field(TreeMap.class, "root"));
        static final Member DESCENDING_MAP = new Member(RawObjects.field(TreeMap.class, "descendingMap"));
        static final Member LEFT = ofNode("left");
        static final Member RIGHT = ofNode("right");
        static final Member PARENT = ofNode("parent");
        static final Member COLOR = ofNode("color");

        private static Member ofNode(String name) {
            return new Member(RawObjects.field(ROOT.field.getType(), name));
        }
    }

    private SplitPoints() {}

    static void write(Encoder out, Object container) {
        boolean isValues = container.getClass() == VALUES;
        if (!(isValues || isTree(container)) || !out.values.program.usesParallelStreams()) {
            return;
        }
        if (isValues) {
            int[] buckets = bucketsOf(((Collection<?>) container).spliterator()).toArray();
            write(out, BUCKETS, buckets);
        } else if (treeOf(container) instanceof TreeMap<?, ?> tree && !tree.isEmpty()) {
            write(out, TREE, ofTree(tree));
        }
    }

    static int[] ofTree(Object container) {
        IntStream.Builder nodes = IntStream.builder();
        if (treeOf(container) instanceof TreeMap<?, ?> tree && !tree.isEmpty()) {
            addNodes(Objects.requireNonNull(Tree.ROOT.get(tree)), nodes);
        }
        return nodes.build().toArray();
    }

    private static void write(Encoder out, int kind, int[] numbers) {
        out.writeByte(Form.CAPACITY);
        ScalarForms.numbers(out, kind, numbers.length);
        for (int number : numbers) {
            out.writeNumber(number);
        }
    }

    static Capacities.Sent read(Decoder in, long kind) {
        int[] numbers = new int[in.readCount()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = in.readInt();
        }
        return kind == TREE ? copy -> relink(copy, numbers) : copy -> refill((Collection<?>) copy, numbers);
    }

    /** Whether it is the one descending view of a tree whose keys a stream cuts at the root. */
    static boolean isDescendingWhole(Object view, Object tree) {
        return tree instanceof TreeMap && Views.field(tree, "descendingMap") == view;
    }

    /** Makes the copy of such a view that of its tree. */
    static void adoptIfDescendingWhole(Object view) {
        if (view.getClass() == DESCENDING
                && Boolean.TRUE.equals(Views.field(view, "fromStart"))
                && Boolean.TRUE.equals(Views.field(view, "toEnd"))
                && Views.backing(view) instanceof TreeMap<?, ?> tree
                && Tree.DESCENDING_MAP.get(tree) == null) {
            Tree.DESCENDING_MAP.set(tree, view);
        }
    }

    private static boolean isTree(Object container) {
        return TREES.contains(container.getClass());
    }

    private static @Nullable Object treeOf(Object container) {
        return container instanceof TreeMap ? container : Views.backing(container);
    }

    private static void addNodes(Object node, IntStream.Builder nodes) {
        Object left = Tree.LEFT.get(node);
        Object right = Tree.RIGHT.get(node);
        nodes.add(bitsOf(node, left, right));
        if (left != null) {
            addNodes(left, nodes);
        }
        if (right != null) {
            addNodes(right, nodes);
        }
    }

    private static int bitsOf(Object node, @Nullable Object left, @Nullable Object right) {
        return (left == null ? 0 : HAS_LEFT)
                | (right == null ? 0 : HAS_RIGHT)
                | (Boolean.TRUE.equals(Tree.COLOR.get(node)) ? IS_BLACK : 0);
    }

    /** Whether {@link #ofTree} would give these. It allocates nothing. */
    static boolean areOf(Object container, int[] nodes) {
        Object root = treeOf(container) instanceof TreeMap<?, ?> tree ? Tree.ROOT.get(tree) : null;
        return skipAlike(root, nodes, 0) == nodes.length;
    }

    /** Returns the index after those of a node and all under it, or -1 if they differ. */
    private static int skipAlike(@Nullable Object node, int[] nodes, int at) {
        if (node == null || at < 0) {
            return at;
        }
        Object left = Tree.LEFT.get(node);
        Object right = Tree.RIGHT.get(node);
        return at == nodes.length || nodes[at] != bitsOf(node, left, right)
                ? -1
                : skipAlike(right, nodes, skipAlike(left, nodes, at + 1));
    }

    static Object relink(Object copy, int[] nodes) {
        TreeMap<?, ?> tree = (TreeMap<?, ?>) Objects.requireNonNull(treeOf(copy));
        Iterator<Object> entries = Arrays.asList(tree.entrySet().toArray()).iterator();
        Object root = link(IntStream.of(nodes).iterator(), entries);
        Tree.PARENT.set(root, null);
        Tree.ROOT.set(tree, root);
        return copy;
    }

    private static Object link(Iterator<Integer> nodes, Iterator<Object> entries) {
        int bits = nodes.next();
        Object left = (bits & HAS_LEFT) == 0 ? null : link(nodes, entries);
        Object node = entries.next();
        adopt(node, Tree.LEFT, left);
        adopt(node, Tree.RIGHT, (bits & HAS_RIGHT) == 0 ? null : link(nodes, entries));
        Tree.COLOR.set(node, (bits & IS_BLACK) != 0);
        return node;
    }

    private static void adopt(Object node, Member side, @Nullable Object child) {
        side.set(node, child);
        if (child != null) {
            Tree.PARENT.set(child, node);
        }
    }

    /** How many values each bucket has. */
    private static IntStream bucketsOf(Spliterator<?> all) {
        IntStream.Builder sizes = IntStream.builder();
        addBuckets(all, sizes);
        return sizes.build();
    }

    private static void addBuckets(Spliterator<?> rest, IntStream.Builder sizes) {
        for (Spliterator<?> half; (half = rest.trySplit()) != null; ) {
            addBuckets(half, sizes);
        }
        int[] size = {0};
        rest.forEachRemaining(_ -> size[0]++);
        sizes.add(size[0]);
    }

    /** A bucket that becomes a tree changes the order, which matters more, so then the copy stays as it is. */
    private static Object refill(Collection<?> copy, int[] buckets) {
        Map<Long, Object> map = new HashMap<>(buckets.length, Math.ceilDiv(copy.size(), buckets.length) + 1);
        Iterator<?> values = copy.iterator();
        for (int bucket = 0; bucket < buckets.length; bucket++) {
            for (long i = 0; i < buckets[bucket]; i++) {
                // A Long's hash code folds its halves, and HashMap folds those of the hash code.
                map.put((i << Integer.SIZE) | (i ^ bucket ^ (bucket >>> Short.SIZE)), values.next());
            }
        }
        Iterator<?> placed = map.values().iterator();
        return !map.isEmpty() && copy.stream().allMatch(value -> value == placed.next()) ? map.values() : copy;
    }
}
