package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link Bulk} in a call's arguments, by their value alone.
 *
 * <p>The small holders around market data are often made anew for each call, and differ. So it looks inside objects, wrappers and
 * short containers first, and takes one of those whole only if none of its parts is large enough.
 */
final class BulkFinder {
    private static final int MIN_WEIGHT = LargeArguments.MIN_BYTES;

    /** Arguments whose encoding is shorter have no bulk. */
    static final int MIN_BYTES = MIN_WEIGHT / PlainData.PART_WEIGHT;

    private static final int LEVELS = 4;

    /** For a value that is never looked into, and so is chosen alike wherever it is. */
    static final int ANY_LEVELS = -1;

    /** The most items in a short container, and the most bulk in one call. */
    private static final int FEW = 16;

    /** In the place of a weight, for a value that cannot be a part of any bulk. */
    private static final long NOT_PLAIN = -1;

    /** It has been either recalled or walked. */
    private record Choice(
            Object root,
            int levels,
            BulkStore.@Nullable Sent sent,
            @Nullable PlainData data) {}

    private final Values values;
    private final List<Choice> chosen = new ArrayList<>();

    private BulkFinder(Values values) {
        this.values = values;
    }

    /** Begins to store what is new. No two of them share an object. */
    static List<BulkStore.Sent> find(@Nullable Object[] arguments, Values values) {
        BulkFinder finder = new BulkFinder(values);
        for (Object argument : arguments) {
            finder.search(argument, LEVELS);
        }
        List<BulkStore.Sent> found = new ArrayList<>();
        for (Choice choice : finder.chosen) {
            if (found.size() < FEW && found.stream().noneMatch(other -> other.bulk().root == choice.root)) {
                BulkStore.Sent sent = choice.sent != null
                        ? choice.sent
                        : values.bulk().send(choice.root, Objects.requireNonNull(choice.data), choice.levels);
                if (sent.stored().storing() != null && found.stream().noneMatch(other -> overlap(other, sent))) {
                    found.add(sent);
                }
            }
        }
        return found;
    }

    private static boolean overlap(BulkStore.Sent some, BulkStore.Sent other) {
        return ValueSurvey.overlap(
                some.bulk().objects.objects(), other.bulk().objects.objects());
    }

    /** Returns no less than the value's weight, if none of it has been chosen. */
    private long search(@Nullable Object value, int levels) {
        if (value != null && !Forms.isLeaf(value.getClass())) {
            MutablePiece piece = values.pieces.unchanged(value);
            if (piece != null && piece.model.snapshot.weight < MIN_WEIGHT) {
                return piece.model.snapshot.weight;
            }
            BulkStore.Sent sent = values.bulk().recall(value, levels);
            if (sent != null) {
                chosen.add(new Choice(value, levels, sent, null));
                return MIN_WEIGHT;
            }
            Pieces.Piece immutable = values.pieces.of(value);
            if (immutable != null) {
                return (long) PlainData.PART_WEIGHT * immutable.bytes().length;
            }
            if (values.largeMerged.recall(value) != null) {
                return MIN_WEIGHT;
            }
        }
        @Nullable Object[] parts = value == null || levels == 0 ? null : fewPartsOf(value);
        int before = chosen.size();
        if (value != null && parts != null) {
            long weight = PlainData.PART_WEIGHT;
            for (Object part : parts) {
                long own = search(part, levels - 1);
                weight = weight == NOT_PLAIN || own == NOT_PLAIN ? NOT_PLAIN : weight + own;
            }
            int inside = chosen.size() - before;
            if (weight < MIN_WEIGHT
                    || (inside > 0 && inside <= FEW)
                    || (levels == LEVELS && Arrays.stream(parts).anyMatch(part -> goesByDigest(part, value)))) {
                return weight;
            }
        }
        PlainData data = PlainData.of(value, values);
        if (value != null && data != null && !data.isImmutable() && data.weight() >= MIN_WEIGHT) {
            chosen.subList(before, chosen.size()).clear();
            chosen.add(new Choice(value, parts == null && levels > 0 ? ANY_LEVELS : levels, null, data));
        }
        return data == null ? NOT_PLAIN : data.weight();
    }

    /** Whether {@link LargeArguments} may take this field of an argument, so that all calls share it. */
    private boolean goesByDigest(@Nullable Object part, Object argument) {
        if (!(values.forms.bind(argument.getClass()).form() instanceof ObjectForm form)
                || form.nature != Form.Nature.MUTABLE) {
            return false;
        }
        if (values.largeMerged.recall(part) != null) {
            return true;
        }
        PlainData data = PlainData.of(part, values);
        return data == null || (data.isImmutable() && data.weight() >= MIN_BYTES);
    }

    /** Null unless it is worth looking inside, and its encoding would hold these very objects. */
    private @Nullable Object @Nullable [] fewPartsOf(Object value) {
        try {
            Forms.Binding binding = values.forms.bind(value.getClass());
            Form form = binding.form();
            if (binding.view() == Views.Kind.WHOLE && value.getClass().getNestHost() == Collections.class) {
                return new Object[] {Views.backing(value)};
            }
            boolean isShort = switch (value) {
                case Object[] array -> array.length <= FEW && form instanceof ArrayForm;
                case Collection<?> items
                when form instanceof ContainerForm -> PlainData.isContainer(value, form) && items.size() <= FEW;
                case Map<?, ?> map
                when form instanceof ContainerForm -> PlainData.isContainer(value, form) && map.size() <= FEW;
                default ->
                    form instanceof RecordForm
                            || PlainData.isContainer(value, form)
                            || (form instanceof ObjectForm object && object.showsFields(value));
            };
            return isShort ? form.parts(value) : null;
        } catch (Refusal _) {
            return null; // Whoever encodes it will say why.
        }
    }
}
