package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.Primitive;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.BaseStream;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One walk over a value that is no more than its parts: arrays, the usual containers and read-only wrappers, records, and
 * objects whose fields are all state. Any other view, a {@code Ref}, a cache, a lazy field, a cycle or a key that can change makes a value not plain.
 */
@SuppressWarnings("JdkObsolete")
final class PlainData {
    /** What any part weighs, beside its text or numbers. No part's encoding is under a byte. */
    static final int PART_WEIGHT = 4;

    private static final int BYTES_PER_PART = 24;
    private static final int MAX_DEPTH = 64;
    private static final int NOT_PLAIN = -2;

    private static final Set<Class<?>> CONTAINERS = Stream.of(
                    new ArrayList<>(),
                    new LinkedList<>(),
                    new ArrayDeque<>(),
                    new HashMap<>(),
                    new HashSet<>(),
                    new HashTables.OrderedMap(0),
                    new HashTables.OrderedSet(0),
                    new LinkedHashMap<>(),
                    new LinkedHashSet<>(),
                    new TreeMap<>(),
                    new TreeSet<>(),
                    new EnumMap<>(Form.Nature.class),
                    new ConcurrentHashMap<>(),
                    Optional.empty(),
                    List.of(),
                    List.of(1),
                    Set.of(),
                    Set.of(1),
                    Map.of(),
                    Map.of(1, 1),
                    Collections.emptyList(),
                    Collections.emptySet(),
                    Collections.emptyMap())
            .map(Object::getClass)
            .collect(Collectors.toUnmodifiableSet());

    private static final Set<Class<?>> WRAPPERS = Set.of(
            Collections.unmodifiableCollection(new ArrayList<>()).getClass(),
            Collections.unmodifiableList(new ArrayList<>()).getClass(),
            Collections.unmodifiableList(new LinkedList<>()).getClass(),
            Collections.unmodifiableSet(new HashSet<>()).getClass(),
            Collections.unmodifiableMap(new HashMap<>()).getClass(),
            Collections.unmodifiableSortedMap(new TreeMap<>()).getClass(),
            Collections.unmodifiableNavigableMap(new TreeMap<>()).getClass());

    private final Values values;
    private final List<Object> objects = new ArrayList<>();

    /** Null for an array of primitives, which is not copied until a snapshot is wanted. */
    private final List<Snapshot.@Nullable Node> nodes = new ArrayList<>();

    private final IdentityHashMap<Object, Integer> seen = new IdentityHashMap<>(4);
    private long weight;
    private long partsMet;

    /** Has the static fields read once in the walk. */
    private @Nullable Encoder probe;

    private PlainData(Values values) {
        this.values = values;
    }

    /** Null if the value is not plain. */
    static @Nullable PlainData of(@Nullable Object value, Values values) {
        PlainData data = new PlainData(values);
        try {
            return data.add(value, 0) == NOT_PLAIN ? null : data;
        } catch (Refusal _) {
            return null; // Whoever encodes it will say why.
        }
    }

    /** Whether it is one of the containers that plain data may have. */
    static boolean isContainer(Object value, Form form) {
        return form instanceof ContainerForm
                && (CONTAINERS.contains(value.getClass()) || !Member.isJdk(value.getClass()))
                && !(value instanceof TreeSet && Views.isRangeOfSet(value));
    }

    /** Whether it is one that can never hold other elements. */
    static boolean isFixedContainer(Object value, Form form) {
        return form.nature == Form.Nature.FIXED && isContainer(value, form);
    }

    /** About the length of its encoding. Up to a chunk, it depends on the value alone. */
    long weight() {
        return weight;
    }

    boolean isImmutable() {
        return objects.isEmpty();
    }

    /** The object of each node. */
    Object[] objects() {
        return objects.toArray();
    }

    /** The node of an object that has an identity, or a negative number. */
    int nodeOf(Object object) {
        return seen.getOrDefault(object, NOT_PLAIN);
    }

    /** Null if there is no memory to spare for one. */
    @Nullable
    Snapshot snapshot() {
        if (weight > 2 * Snapshot.MOST_BYTES) {
            return null;
        }
        List<Snapshot.Node> all = new ArrayList<>(nodes.size());
        for (Snapshot.Node node : nodes) {
            all.add(node != null ? node : new Snapshot.Numbers(objects.get(all.size())));
        }
        return new Snapshot(all, weight);
    }

    /** A snapshot that makes what the decoder would make again, or null. The decoder has just read this value. */
    @Nullable
    Snapshot snapshotOfRead(Decoder in) {
        return isAllNewIn(in) ? snapshot() : null;
    }

    /** Whether it can change, and the decoder that has just read it made every one of its nodes. */
    boolean isAllNewIn(Decoder in) {
        if (isImmutable() || in.hasTakenObjects || !in.refs().isEmpty()) {
            return false;
        }
        // What the decoder has not numbered is a constant, and must not be copied.
        boolean[] isNumbered = new boolean[objects.size()];
        for (Object numbered : in.remembered()) {
            int node = numbered == null ? NOT_PLAIN : nodeOf(numbered);
            if (node >= 0) {
                isNumbered[node] = true;
            }
        }
        for (int node = 0; node < isNumbered.length; node++) {
            if (!isNumbered[node] && mayHaveIdentity(formOf(objects.get(node)))) {
                return false;
            }
        }
        return true;
    }

    /** About how much memory one copy takes. */
    long heapBytes() {
        return weight + BYTES_PER_PART * partsMet;
    }

    /** The names of its nodes' classes, as class files have them, or null unless each {@link #isOnlyAskedOf}. */
    @Nullable
    Set<String> classesOfNodes() {
        Map<Class<?>, Object> samples = new HashMap<>();
        for (Object node : objects) {
            if (!isOnlyAskedOf(node, formOf(node))) {
                return null;
            }
            samples.putIfAbsent(node.getClass(), node);
        }
        return samples.values().stream().map(PlainData::nameOf).collect(Collectors.toUnmodifiableSet());
    }

    /** False if code that only asks a container for its elements could change this, or could run code of the program's. */
    static boolean isOnlyAskedOf(Object node, Form form) {
        boolean isKnown = (Member.isJdk(node.getClass()) || HashTables.isInHashOrder(node))
                ? !(form instanceof ObjectForm || form instanceof RecordForm)
                : !(node instanceof Iterable || node instanceof Map || node instanceof BaseStream);
        return isKnown
                && !(node instanceof LinkedHashMap
                        && Traits.isAccessOrdered(node).equals(true));
    }

    static String nameOf(Object node) {
        return node.getClass().getName().replace('.', '/');
    }

    private Form formOf(Object value) {
        return values.forms.bind(value.getClass()).form();
    }

    static boolean mayHaveIdentity(Form form) {
        return form.nature == Form.Nature.MUTABLE || form instanceof ObjectForm || form instanceof ViewForm;
    }

    /** Returns the value's node, {@link Snapshot#IMMUTABLE} or {@link #NOT_PLAIN}. */
    private int add(@Nullable Object value, int depth) {
        weight += PART_WEIGHT;
        partsMet++;
        if (value == null || value instanceof Enum) {
            return Snapshot.IMMUTABLE;
        }
        if (value instanceof Double || value instanceof String) {
            weight += value instanceof String text ? text.length() : Double.BYTES - PART_WEIGHT;
            return Snapshot.IMMUTABLE;
        }
        Form form = formOf(value);
        if (form.nature == Form.Nature.LEAF) {
            boolean isPlain = Forms.isLeaf(value.getClass())
                    && !(value instanceof Ref || value instanceof Refs.StandIn)
                    && form.traitOf(value) == null;
            return isPlain ? Snapshot.IMMUTABLE : NOT_PLAIN;
        }
        // As in an encoding, a graph of shared records must not unfold into an exponential tree.
        boolean isRemembered = mayHaveIdentity(form) || weight > ChunkStore.MAX_BYTES;
        Integer known = isRemembered ? seen.putIfAbsent(value, NOT_PLAIN) : null;
        if (known != null && (known != Snapshot.IMMUTABLE || weight > ChunkStore.MAX_BYTES)) {
            return known;
        }
        int node = depth > MAX_DEPTH ? NOT_PLAIN : addNew(value, form, depth);
        if (isRemembered) {
            seen.put(value, node);
        }
        return node;
    }

    /** What {@link #add} would count for these fields, or -1 unless all are primitive. */
    static int weightOfPrimitives(Field[] fields) {
        return Arrays.stream(fields).allMatch(field -> field.getType().isPrimitive())
                ? Arrays.stream(fields)
                        .mapToInt(field -> field.getType() == double.class ? Double.BYTES : PART_WEIGHT)
                        .sum()
                : -1;
    }

    private int addNew(Object value, Form form, int depth) {
        if (form.equalsOnlyItself(value)) {
            return NOT_PLAIN;
        }
        if (form instanceof RecordForm record && record.weightOfPrimitives >= 0) {
            weight += record.weightOfPrimitives;
            return Snapshot.IMMUTABLE;
        }
        Primitive element =
                value.getClass().isArray() ? Primitive.of(value.getClass().componentType()) : null;
        if (element != null) {
            weight += (long) Array.getLength(value) * element.width;
            return addNode(value, null);
        }
        if (form instanceof ObjectForm object && isConstant(value, object)) {
            return Immutability.isUnchanging(value, values) ? Snapshot.IMMUTABLE : NOT_PLAIN;
        }
        boolean canBeCopied = switch (form) {
            case RecordForm record -> !record.keepsHashes();
            case ObjectForm object -> object.isPlain(value);
            case ViewForm _ -> WRAPPERS.contains(value.getClass());
            default -> form instanceof ArrayForm || isContainer(value, form);
        };
        if (!canBeCopied
                && !(form instanceof RecordForm || (form instanceof ObjectForm object && object.isFixedForGood()))) {
            return NOT_PLAIN;
        }
        Object trait = form instanceof ContainerForm container ? container.fullTraitOf(value) : null;
        if (trait != null && (!isImmutableTrait(trait, depth) || Capacities.isUnusual(value, trait))) {
            return NOT_PLAIN;
        }
        @Nullable Object[] held = form instanceof ViewForm wrapper ? wrapper.fieldsOf(value) : form.parts(value);
        @Nullable Object[] parts = form instanceof ArrayForm ? Arrays.copyOf(held, held.length, Object[].class) : held;
        int[] links = null;
        for (int i = 0; i < parts.length; i++) {
            int node = add(parts[i], depth + 1);
            if (node == Snapshot.IMMUTABLE) {
                continue;
            }
            boolean isKey =
                    form instanceof ContainerForm && (value instanceof Set || (value instanceof Map && i % 2 == 0));
            if (node == NOT_PLAIN || isKey || !canBeCopied) {
                return NOT_PLAIN;
            }
            if (links == null) {
                links = new int[parts.length];
                Arrays.fill(links, Snapshot.IMMUTABLE);
            }
            links[i] = node;
            parts[i] = null;
        }
        if (links == null && form.nature != Form.Nature.MUTABLE && !(form instanceof ViewForm)) {
            return Snapshot.IMMUTABLE;
        }
        int[] splitPoints =
                (value instanceof TreeMap || value instanceof TreeSet) && values.program.usesParallelStreams()
                        ? SplitPoints.ofTree(value)
                        : null;
        return addNode(value, new Snapshot.Holder(form, trait, parts, links, splitPoints));
    }

    /** A trait's parts weigh nothing. */
    private boolean isImmutableTrait(Object trait, int depth) {
        long before = weight;
        boolean isImmutable = add(trait, depth + 1) == Snapshot.IMMUTABLE;
        weight = before;
        return isImmutable;
    }

    private boolean isConstant(Object value, ObjectForm form) {
        probe = probe == null ? new Encoder(values, null, Envelope.VALUE, 0, 0) : probe;
        return values.constants.find(value, form, probe) != null && form.isConstant(value);
    }

    private int addNode(Object value, Snapshot.@Nullable Node node) {
        objects.add(value);
        nodes.add(node);
        return objects.size() - 1;
    }
}
