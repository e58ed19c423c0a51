package dev.knotwork.values.form;

import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Refuses a first answer an array that is both in a {@code Ref} and beside it, since its key has no {@link RefPlaces}. */
public final class TwinArrays {
    private TwinArrays() {}

    public static void check(Values values, @Nullable Object[] arguments) {
        Object parts = Arrays.stream(arguments)
                .map(values.released().values.large::changeablePartOf)
                .toList();
        Object twin;
        try {
            twin = Depth.<@Nullable Object>walk(() -> find(values, parts));
        } catch (Refusal _) {
            return; // Only the released encoding takes them.
        }
        if (twin != null) {
            throw new Refusal("a " + twin.getClass().getTypeName() + " is both in a Ref and beside it, and a function"
                    + " with acceptFirstAnswer would get two arrays. Pass its index, or pass a clone, which keeps any"
                    + " saved answer");
        }
    }

    private static @Nullable Object find(Values values, Object parts) {
        Encoder first = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
        first.write(parts, Slot.ANY);
        Encoder second = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
        if (second.placeInRefs(first)) {
            second.write(parts, Slot.ANY);
        }
        return second.placedArray;
    }
}
