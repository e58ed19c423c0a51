package dev.knotwork.values.form;

import dev.knotwork.Ref;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that the objects in one {@code Ref}'s content have in its encoding. A mutable one that is also passed beside the
 * {@code Ref} travels with that number, and its receiver takes the one in its own copy of the content.
 */
@SuppressWarnings("IdentityHashMapUsage") // The encoder hands its table out as a Map.
public final class RefPlaces {
    record Place(RefsMet.Met content, int number) {
        /** The {@code Ref}s around it come first, so that the receiver opens them and can hand the object on. */
        void write(Encoder out) {
            if (out.passedRefs != null) {
                out.writeByte(Form.IN_PASSED_REF);
                out.write(content.ref, Slot.ANY);
                out.writeNumber(number);
                return;
            }
            if (content.around != null) {
                new Place(content.around, NOWHERE).write(out);
            }
            if (!Refs.isLargeArgument(content.ref)) {
                out.writeByte(Form.IN_REF);
                out.values.refs.write(out, content.ref, true);
                out.writeNumber(number);
            }
        }
    }

    private static final int NOWHERE = Integer.MAX_VALUE;

    /** Going through this many objects is as quick as remembering that it has been done. */
    private static final int FEW = 16;

    private static final AtomicLong IDS = new AtomicLong();

    /** For content that is deeply immutable, or that this process has not opened. */
    static final RefPlaces NONE = new RefPlaces(null, 0, List.of(), Map.of(), List.of());

    final long id = IDS.incrementAndGet();

    /** Stands for the content's identity. */
    final @Nullable Object root;

    final long bytes;

    /** The {@code Ref}s in the content. */
    final List<Ref<?>> refs;

    // Each of these two is made from the other when first needed, which is seldom.
    private volatile @Nullable List<@Nullable Object> inOrder;
    private volatile @Nullable Map<Object, Integer> numbers;

    /** Null for a copy. See {@link Encoder#untied}. */
    private @Nullable BitSet untied;

    /** Null unless it is a {@link TiedCopy}. */
    private @Nullable Map<Integer, Object> taken;

    private final Set<RefPlaces> apart = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>(0)));

    private RefPlaces(
            @Nullable Object root,
            long bytes,
            @Nullable List<@Nullable Object> inOrder,
            @Nullable Map<Object, Integer> numbers,
            List<Ref<?>> refs) {
        this.root = root;
        this.bytes = bytes;
        this.inOrder = inOrder;
        this.numbers = numbers;
        this.refs = refs;
    }

    static RefPlaces ofOriginal(@Nullable Object content, Encoder out) {
        // Not numbered(), which has a whole map in place of the range that was written.
        Map<Object, Integer> numbers = out.mutables == 0 || out.remembered == null ? Map.of() : out.remembered;
        if (numbers.isEmpty() && out.refs().isEmpty()) {
            return NONE;
        }
        RefPlaces places = new RefPlaces(content, out.valueBytes, null, numbers, out.refs());
        places.untied = out.untied == null ? new BitSet(0) : out.untied;
        return places;
    }

    static RefPlaces ofCopy(@Nullable Object content, Decoder in) {
        List<@Nullable Object> numbered = in.numbered();
        if (numbered == null && in.refs().isEmpty()) {
            return NONE;
        }
        RefPlaces places = new RefPlaces(
                in.tied == null ? content : in.tied,
                in.position(),
                numbered == null ? List.of() : numbered,
                null,
                in.refs());
        places.taken = in.tied == null ? null : in.tied.taken();
        return places;
    }

    /** What is known of a tied copy before it is opened. */
    static RefPlaces ofUnopened(TiedCopy copy, long bytes, Map<Integer, Object> taken) {
        Map<Object, Integer> numbers = new IdentityHashMap<>(taken.size());
        taken.forEach((number, object) -> numbers.put(object, number));
        RefPlaces places = new RefPlaces(copy, bytes, List.of(), numbers, List.of());
        places.taken = taken;
        return places;
    }

    /** The places in this plain copy and in further ones of its content, for which a worker has one. */
    RefPlaces with(Set<RefPlaces> copies) {
        Map<Object, Integer> all = new IdentityHashMap<>(numbers());
        copies.forEach(copy -> all.putAll(copy.numbers()));
        RefPlaces opened = copies.iterator().next();
        return new RefPlaces(opened.root, opened.bytes, null, all, opened.refs);
    }

    /** Where the mutable objects of a finished walk are in some of the contents that it has met. */
    static Map<Object, Place> ofShared(Encoder out, List<RefsMet.Met> contents) {
        Map<Object, Place> shared = new IdentityHashMap<>(0);
        if (out.remembered != null) {
            for (RefsMet.Met met : contents) {
                met.places
                        .among(out.remembered.keySet())
                        .filter(each -> hasIdentity(each, out.forms))
                        .forEach(each -> shared.putIfAbsent(each, new Place(met, met.places.numberOf(each))));
            }
        }
        return shared;
    }

    /** A large encoding gives numbers to immutable objects too. */
    public static boolean hasIdentity(Object numbered, Forms forms) {
        Form form = forms.bind(numbered.getClass()).form();
        return form.nature == Form.Nature.MUTABLE
                || form.isTied(numbered)
                || (form instanceof ObjectForm
                        && !form.isDeclaredImmutable()
                        && !Immutability.isShareable(numbered, forms));
    }

    boolean isTiedCopy() {
        return taken != null;
    }

    /** Two such contents share nothing but constants. */
    boolean isPlainCopy() {
        return untied == null && taken == null;
    }

    boolean isUntied(Object object) {
        return untied != null && untied.get(numberOf(object));
    }

    /** Whether this content knows that one of its objects must stay one with that in another content. */
    boolean ties(Object object, Forms forms) {
        return taken != null
                ? taken.containsKey(numberOf(object))
                : untied != null && !isUntied(object) && hasIdentity(object, forms);
    }

    /** Whether it is known that code could tell this content from a like one. */
    boolean isDistinct(Forms forms) {
        return taken != null || (untied != null && objects().stream().anyMatch(each -> ties(each, forms)));
    }

    boolean sharesWith(RefPlaces other, Forms forms) {
        if (isPlainCopy() && other.isPlainCopy()) {
            return false;
        }
        boolean isDear = Math.min(objects().size(), other.objects().size()) > FEW;
        if (isDear && apart.contains(other)) {
            return false;
        }
        boolean shares = among(other.objects()).anyMatch(each -> ties(each, forms) || other.ties(each, forms));
        if (isDear && !shares) {
            apart.add(other);
        }
        return shares;
    }

    /** Those of some objects that are in the content. */
    Stream<Object> among(Set<Object> others) {
        Set<Object> own = objects();
        return own.size() < others.size()
                ? own.stream().filter(others::contains)
                : others.stream().filter(own::contains);
    }

    Set<Object> objects() {
        return numbers().keySet();
    }

    /** It is -1 for an object that is not in the content. */
    int numberOf(Object object) {
        return numbers().isEmpty() ? -1 : numbers().getOrDefault(object, -1);
    }

    private Map<Object, Integer> numbers() {
        Map<Object, Integer> known = numbers;
        if (known == null) {
            List<@Nullable Object> all = inOrder();
            known = new IdentityHashMap<>(all.size());
            for (int i = 0; i < all.size(); i++) {
                Object each = all.get(i);
                if (each != null) {
                    known.put(each, i);
                }
            }
            numbers = known;
        }
        return known;
    }

    List<@Nullable Object> inOrder() {
        List<@Nullable Object> known = inOrder;
        if (known == null) {
            inOrder = known = inOrder(numbers());
        }
        return known;
    }

    /** It has null where a number is missing. */
    static List<@Nullable Object> inOrder(Map<Object, Integer> numbers) {
        @Nullable Object[] all = new Object[numbers.isEmpty() ? 0 : Collections.max(numbers.values()) + 1];
        numbers.forEach((object, number) -> all[number] = object);
        return Arrays.asList(all);
    }

    @Nullable
    Object at(int number) {
        return number < inOrder().size() ? inOrder().get(number) : null;
    }
}
