package dev.knotwork.values.form;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@link PlainData} at one moment. It tells exactly whether the data has changed since, and makes copies of it,
 * both with no encoding and no table of identities.
 *
 * <p>It has a node for each object that can change or that leads to one, parts before their holders. The rest is immutable, and
 * all copies share it. One copy of the data is an array with an object for each node. Any thread may use it.
 */
final class Snapshot {
    /** In the place of a node's index, for a part that cannot change. */
    static final int IMMUTABLE = -1;

    interface Node {
        boolean matches(Object object, Object[] all);

        /** @param all has the copies of the earlier nodes */
        Object copy(Object[] all);
    }

    /** A private copy of an array of primitives. */
    static final class Numbers implements Node {
        private final Object array;

        /** {@code Arrays.equals} takes all NaNs for one, but code can tell them apart. */
        private final boolean hasNaN;

        Numbers(Object original) {
            array = copyOf(original);
            hasNaN = hasNaN(array);
        }

        private static boolean hasNaN(Object array) {
            boolean found = false;
            if (array instanceof double[] doubles) {
                for (double each : doubles) {
                    found |= Double.isNaN(each);
                }
            } else if (array instanceof float[] floats) {
                for (float each : floats) {
                    found |= Float.isNaN(each);
                }
            }
            return found;
        }

        @Override
        public boolean matches(Object object, Object[] all) {
            if (array instanceof double[] own) {
                return hasNaN ? sameBits(own, (double[]) object) : Arrays.equals(own, (double[]) object);
            }
            return hasNaN ? sameBits((float[]) array, (float[]) object) : Objects.deepEquals(array, object);
        }

        private static boolean sameBits(double[] some, double[] others) {
            long differences = 0;
            for (int i = 0; i < some.length; i++) {
                differences |= Double.doubleToRawLongBits(some[i]) ^ Double.doubleToRawLongBits(others[i]);
            }
            return differences == 0;
        }

        private static boolean sameBits(float[] some, float[] others) {
            int differences = 0;
            for (int i = 0; i < some.length; i++) {
                differences |= Float.floatToRawIntBits(some[i]) ^ Float.floatToRawIntBits(others[i]);
            }
            return differences == 0;
        }

        @Override
        public Object copy(Object[] all) {
            return copyOf(array);
        }

        private static Object copyOf(Object array) {
            if (array instanceof double[] doubles) {
                return doubles.clone();
            }
            int length = Array.getLength(array);
            Object copy = Array.newInstance(array.getClass().componentType(), length);
            System.arraycopy(array, 0, copy, 0, length);
            return copy;
        }
    }

    /** An array of objects, a container, a record or an ordinary object. */
    static final class Holder implements Node {
        private final Form form;
        private final @Nullable Object trait;

        /** Its immutable parts, with null for the others. */
        private final @Nullable Object[] parts;

        /** For each part, its node or {@link #IMMUTABLE}. It is null if all are immutable. */
        private final int @Nullable [] links;

        private final int @Nullable [] splitPoints;

        /** A tree is cloned from this with no comparison, and a list in one move. A race only repeats the work. */
        private volatile @Nullable Object model;

        Holder(
                Form form,
                @Nullable Object trait,
                @Nullable Object[] parts,
                int @Nullable [] links,
                int @Nullable [] splitPoints) {
            this.form = form;
            this.trait = trait;
            this.parts = parts;
            this.links = links;
            this.splitPoints = splitPoints;
        }

        @Override
        public boolean matches(Object object, Object[] all) {
            if (form.nature != Form.Nature.MUTABLE && !(form instanceof ObjectForm)) {
                return true;
            }
            if (links == null && object instanceof ArrayList<?> list && form.type == ArrayList.class) {
                return hasParts(list);
            }
            @Nullable Object[] now = form.parts(object);
            if (now.length != parts.length) {
                return false;
            }
            for (int i = 0; i < now.length; i++) {
                Object then = partAt(i, all);
                if (now[i] != then && !(form instanceof ObjectForm fields && fields.isSameNumber(i, now[i], then))) {
                    return false;
                }
            }
            return !(form instanceof ContainerForm container)
                    || (container.stillHas(trait, object)
                            && (splitPoints == null || SplitPoints.areOf(object, splitPoints)));
        }

        private boolean hasParts(List<?> list) {
            boolean same = list.size() == parts.length;
            for (int i = 0; same && i < parts.length; i++) {
                same = list.get(i) == parts[i];
            }
            return same;
        }

        private Object model() {
            Object known = model;
            if (known == null) {
                model = known = form.assemble(trait, parts.clone());
            }
            return known;
        }

        private @Nullable Object partAt(int index, Object[] all) {
            return links == null || links[index] == IMMUTABLE ? parts[index] : all[links[index]];
        }

        @Override
        public Object copy(Object[] all) {
            if (form.type == TreeMap.class || form.type == TreeSet.class) {
                Object copy = copyTree(all);
                return splitPoints == null || parts.length == 0 ? copy : SplitPoints.relink(copy, splitPoints);
            }
            if (form.type == ArrayList.class && links == null) {
                return new ArrayList<>((List<?>) model());
            }
            @Nullable Object[] own = parts.clone();
            for (int i = 0; links != null && i < own.length; i++) {
                own[i] = partAt(i, all);
            }
            return form.assemble(trait, own);
        }

        @SuppressWarnings("unchecked")
        private Object copyTree(Object[] all) {
            if (model() instanceof TreeSet<?> set) {
                return new TreeSet<>(set);
            }
            TreeMap<Object, @Nullable Object> copy = new TreeMap<>((TreeMap<Object, @Nullable Object>) model());
            if (links != null) {
                int at = 1;
                for (Map.Entry<Object, @Nullable Object> entry : copy.entrySet()) {
                    entry.setValue(partAt(at, all));
                    at += 2;
                }
            }
            return copy;
        }
    }

    private static final long BYTES_PER_NODE = 96;

    /** How much one cache of snapshots may hold. */
    static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final Node[] nodes;

    /** See {@link PlainData#weight}. */
    final long weight;

    Snapshot(List<Node> nodes, long weight) {
        this.nodes = nodes.toArray(Node[]::new);
        this.weight = weight;
    }

    /** About how much memory it takes, in KB. */
    int kilobytes() {
        return Math.clamp((2 * weight + BYTES_PER_NODE * nodes.length) >> 10, 1, (int) (MOST_BYTES >> 11));
    }

    boolean matches(Object[] all) {
        for (int i = 0; i < nodes.length; i++) {
            if (!nodes[i].matches(all[i], all)) {
                return false;
            }
        }
        return true;
    }

    /** New objects for all the nodes. The last is the data itself. */
    Object[] copy() {
        Object[] all = new Object[nodes.length];
        for (int i = 0; i < all.length; i++) {
            all[i] = nodes[i].copy(all);
        }
        return all;
    }
}
