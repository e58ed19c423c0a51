package dev.knotwork.values.form;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import dev.knotwork.values.raw.RawObjects;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The crowded buckets of a {@code HashMap} or a {@code HashSet}, which the JDK keeps as trees. A tree's shape decides
 * where a later key goes in the order, and no order of filling need give that shape. So the copy is linked node by node.
 *
 * @param trees the nodes of each, in the order of iteration
 */
record TreeBuckets(int threshold, List<List<Node>> trees) implements Capacities.Sent {
    /** After the tag, it stands where a capacity would. */
    static final int KIND = -3;

    private static final int NO_CHILD = -1;
    private static final int LEAST_FOR_TREE = 8;

    /** Its children are given by their places in the bucket. */
    record Node(int hash, int left, int right, boolean isRed) {}

    private static final class Jdk {
        static final Member TABLE = member(HashMap.class, "table");
        static final Member SIZE = member(HashMap.class, "size");
        static final Member THRESHOLD = member(HashMap.class, "threshold");
        static final Member MAP_OF_SET = member(HashSet.class, "map");

        static final Class<?> NODE = TABLE.field.getType().componentType();
        static final Member HASH = member(NODE, "hash");
        static final Member NEXT = member(NODE, "next");

        static final Class<?> TREE_NODE = RawObjects.reflect(() -> Class.forName("java.util.HashMap$TreeNode"));
        static final Member PARENT = member(TREE_NODE, "parent");
        static final Member LEFT = member(TREE_NODE, "left");
        static final Member RIGHT = member(TREE_NODE, "right");
        static final Member PREVIOUS = member(TREE_NODE, "prev");
        static final Member RED = member(TREE_NODE, "red");

        static final MethodHandle NEW_NODE = constructor(NODE);
        static final MethodHandle NEW_TREE_NODE = constructor(TREE_NODE);

        private static Member member(Class<?> owner, String name) {
            return new Member(RawObjects.field(owner, name));
        }

        private static MethodHandle constructor(Class<?> type) {
            return RawObjects.reflect(() -> RawObjects.trustedLookup()
                    .findConstructor(type, methodType(void.class, int.class, Object.class, Object.class, NODE)));
        }
    }

    /** Returns false, and writes nothing, if it has no trees and filling a copy would make none. */
    static boolean write(Encoder out, Object container) {
        Map<?, ?> map = mapOf(container);
        List<Object> heads = new ArrayList<>();
        boolean isCrowded = false;
        if (Jdk.TABLE.get(map) instanceof Object[] table) {
            for (Object head : table) {
                if (Jdk.TREE_NODE.isInstance(head)) {
                    heads.add(head);
                }
                isCrowded = isCrowded || isLong(head);
            }
        }
        if (heads.isEmpty() && !isCrowded) {
            return false;
        }
        out.writeByte(Form.CAPACITY);
        ScalarForms.numbers(out, KIND, (Integer) requireNonNull(Jdk.THRESHOLD.get(map)), heads.size());
        heads.forEach(head -> writeTree(out, chain(head)));
        return true;
    }

    private static boolean isLong(@Nullable Object head) {
        int length = 0;
        for (Object node = head; node != null; node = Jdk.NEXT.get(node)) {
            length++;
        }
        return length >= LEAST_FOR_TREE;
    }

    private static void writeTree(Encoder out, List<Object> nodes) {
        IdentityHashMap<@Nullable Object, Integer> places = new IdentityHashMap<>();
        nodes.forEach(node -> places.put(node, places.size()));
        out.writeNumber(nodes.size());
        for (Object node : nodes) {
            ScalarForms.numbers(
                    out,
                    hashOf(node),
                    places.getOrDefault(Jdk.LEFT.get(node), NO_CHILD),
                    places.getOrDefault(Jdk.RIGHT.get(node), NO_CHILD),
                    Boolean.TRUE.equals(Jdk.RED.get(node)) ? 1 : 0);
        }
    }

    static TreeBuckets read(Decoder in) {
        int threshold = in.readInt();
        List<List<Node>> trees = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            List<Node> tree = new ArrayList<>();
            for (int size = in.readCount(); tree.size() < size; ) {
                tree.add(new Node(in.readInt(), in.readInt(), in.readInt(), in.readInt() == 1));
            }
            trees.add(tree);
        }
        return new TreeBuckets(threshold, trees);
    }

    /** The copy stays if its keys hash otherwise here. */
    @Override
    public Object restore(Object copy) {
        Object[] parts = ContainerForm.elements(copy);
        boolean isMap = copy instanceof Map;
        int width = isMap ? 2 : 1;
        Object shape = HashTables.shape(copy);
        Object exact = isMap ? HashTables.map(shape, new Object[0]) : HashTables.set(shape, new Object[0]);
        Map<?, ?> map = mapOf(exact);
        Object[] table = (Object[]) requireNonNull(Jdk.TABLE.get(map));
        Map<Integer, List<Node>> byBucket = new HashMap<>();
        trees.forEach(tree -> byBucket.put(tree.getFirst().hash & (table.length - 1), tree));
        Object valueInSets = mapOf(new HashSet<>(List.of(""))).get("");
        for (int at = parts.length - width; at >= 0; at -= width) {
            int code = Objects.hashCode(parts[at]);
            int hash = code ^ (code >>> Short.SIZE);
            int bucket = hash & (table.length - 1);
            MethodHandle make = byBucket.containsKey(bucket) ? Jdk.NEW_TREE_NODE : Jdk.NEW_NODE;
            try {
                table[bucket] = make.invoke(hash, parts[at], isMap ? parts[at + 1] : valueInSets, table[bucket]);
            } catch (Throwable e) {
                throw RawObjects.impossible(e);
            }
        }
        Jdk.SIZE.set(map, parts.length / width);
        Jdk.THRESHOLD.set(map, threshold);
        return byBucket.entrySet().stream().allMatch(tree -> link(chain(table[tree.getKey()]), tree.getValue()))
                        && HashTables.inOrder(exact, parts, width)
                ? exact
                : copy;
    }

    /** Returns false if these are not the tree's nodes. */
    private static boolean link(List<Object> nodes, List<Node> tree) {
        if (!nodes.stream()
                .map(TreeBuckets::hashOf)
                .toList()
                .equals(tree.stream().map(Node::hash).toList())) {
            return false;
        }
        for (int at = 0; at < nodes.size(); at++) {
            Object node = nodes.get(at);
            Jdk.PREVIOUS.set(node, at == 0 ? null : nodes.get(at - 1));
            Jdk.RED.set(node, tree.get(at).isRed);
            adopt(node, Jdk.LEFT, nodes, tree.get(at).left);
            adopt(node, Jdk.RIGHT, nodes, tree.get(at).right);
        }
        return true;
    }

    private static void adopt(Object node, Member side, List<Object> nodes, int child) {
        if (child != NO_CHILD) {
            side.set(node, nodes.get(child));
            Jdk.PARENT.set(nodes.get(child), node);
        }
    }

    private static List<Object> chain(@Nullable Object head) {
        List<Object> nodes = new ArrayList<>();
        for (Object node = head; node != null; node = Jdk.NEXT.get(node)) {
            nodes.add(node);
        }
        return nodes;
    }

    private static int hashOf(Object node) {
        return (Integer) requireNonNull(Jdk.HASH.get(node));
    }

    private static Map<?, ?> mapOf(Object container) {
        return container instanceof Map<?, ?> map ? map : (Map<?, ?>) requireNonNull(Jdk.MAP_OF_SET.get(container));
    }
}
