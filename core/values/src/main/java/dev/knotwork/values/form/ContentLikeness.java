package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that code can see in one copy of a {@code Ref}'s content. It shows neither what caches hold, nor which equal parts are
 * one object, whereas the {@code Ref}'s name may show both.
 *
 * @param objects those that a copy could be told from, in order
 * @param withMemos the static fields of those of its constants whose memos the digest leaves out
 */
record ContentLikeness(@Nullable Object content, Key digest, List<Object> objects, List<Field> withMemos) {
    static ContentLikeness ofContent(Values values, @Nullable Object content) {
        return Depth.walk(() -> {
            Encoder out = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0).mergingEqual(true);
            out.isContent = true;
            out.skipCaches();
            out.write(content, Slot.ANY);
            List<Object> objects =
                    Objects.requireNonNullElse(out.numbered(), Map.<Object, Integer>of()).entrySet().stream()
                            .filter(entry -> hasIdentity(entry.getKey(), values))
                            .sorted(Map.Entry.comparingByValue())
                            .map(Map.Entry::getKey)
                            .toList();
            return new ContentLikeness(content, Key.ofContent(out.finish()), objects, out.withMemos());
        });
    }

    private static boolean hasIdentity(Object object, Values values) {
        try {
            Form form = values.forms.bind(object.getClass()).form();
            return form.nature == Form.Nature.MUTABLE || form.isTied(object);
        } catch (Refusal _) {
            return true; // It was written as a part of a view.
        }
    }

    /** Whether it holds for this copy of the same content. */
    @SuppressWarnings("ReferenceEquality") // Its objects are those of one copy.
    boolean fits(@Nullable Object copy) {
        return content == copy || objects.isEmpty();
    }

    /** Stands for the content in another likeness, which then shows the objects that are both here and elsewhere. */
    void writeTo(Encoder out) {
        out.writeFixed(digest.high());
        out.writeFixed(digest.low());
        objects.forEach(out::adopt);
        withMemos.forEach(out::noteMemos);
    }
}
