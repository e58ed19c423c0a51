package dev.knotwork.values.form;

import dev.knotwork.Ref;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that the objects in one {@code Ref}'s content have in its encoding. A mutable one that is also passed beside the
 * {@code Ref} travels with that number, and its receiver takes the one in its own copy of the content.
 */
@SuppressWarnings("IdentityHashMapUsage") // The encoder hands its table out as a Map.
final class RefPlaces {
    record Place(RefsMet.Met content, int number) {
        /** The {@code Ref}s around it come first, so that the receiver opens them and can hand the object on. */
        void write(Encoder out) {
            if (content.around() != null) {
                new Place(content.around(), NOWHERE).write(out);
            }
            if (content.ref() != null) {
                out.writeByte(Form.IN_REF);
                out.values.refs.write(out, content.ref(), true);
                out.writeNumber(number);
            }
        }
    }

    private static final int NOWHERE = Integer.MAX_VALUE;

    /** The {@code Ref}s in the content. */
    final List<Ref<?>> refs;

    /** Empty for content that was encoded here. */
    private final List<@Nullable Object> inOrder;

    /** For a copy it is made when first needed, since few are passed on beside anything mutable. */
    private volatile @Nullable Map<Object, Integer> numbers;

    private RefPlaces(List<@Nullable Object> inOrder, @Nullable Map<Object, Integer> numbers, List<Ref<?>> refs) {
        this.inOrder = inOrder;
        this.numbers = numbers;
        this.refs = refs;
    }

    static @Nullable RefPlaces ofOriginal(Encoder out) {
        List<Ref<?>> refs = Objects.requireNonNull(out.refs);
        return out.mutables == 0 || out.numbered() == null
                ? ofImmutable(refs)
                : new RefPlaces(List.of(), out.numbered(), refs);
    }

    static @Nullable RefPlaces ofCopy(@Nullable List<@Nullable Object> numbered, List<Ref<?>> refs) {
        return numbered == null ? ofImmutable(refs) : new RefPlaces(numbered, null, refs);
    }

    private static @Nullable RefPlaces ofImmutable(List<Ref<?>> refs) {
        return refs.isEmpty() ? null : new RefPlaces(List.of(), null, refs);
    }

    /** Where the mutable objects of a finished walk are in the {@code Ref}s that it has met. */
    static Map<Object, Place> ofShared(Encoder out) {
        Map<Object, Place> shared = new IdentityHashMap<>(0);
        if (out.refsMet == null || out.remembered == null) {
            return shared;
        }
        for (RefsMet.Met met : out.refsMet.all()) {
            Map<Object, Integer> numbers = met.places().numbers();
            for (Object each : (numbers.size() < out.remembered.size() ? numbers : out.remembered).keySet()) {
                Integer number = numbers.get(each);
                if (number != null
                        && out.remembered.containsKey(each)
                        && out.forms.bind(each.getClass()).form().nature == Form.Nature.MUTABLE) {
                    shared.putIfAbsent(each, new Place(met, number));
                }
            }
        }
        return shared;
    }

    Set<Object> objects() {
        return numbers().keySet();
    }

    private Map<Object, Integer> numbers() {
        Map<Object, Integer> known = numbers;
        if (known == null) {
            known = new IdentityHashMap<>(inOrder.size());
            for (int i = 0; i < inOrder.size(); i++) {
                Object each = inOrder.get(i);
                if (each != null) {
                    known.put(each, i);
                }
            }
            numbers = known;
        }
        return known;
    }

    @Nullable
    Object at(int number) {
        return number < inOrder.size() ? inOrder.get(number) : null;
    }
}
