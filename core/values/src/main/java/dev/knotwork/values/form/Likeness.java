package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * All that code can see in a value. It shows neither what caches hold, nor which equal parts are one object, and it goes
 * by the content of a {@code Ref}, whose name shows both.
 *
 * @param hasIdentity whether it holds an object that a copy could be told from
 * @param namesMarker whether one of its constants is a bare {@code Object}
 * @param withMemos the static fields of those of its constants whose memos the digest leaves out
 */
public record Likeness(
        Key digest,
        boolean hasIdentity,
        boolean namesConstant,
        boolean namesMarker,
        List<Field> withMemos,
        Set<String> listedCaches) {
    static Likeness ofContent(Values values, @Nullable Object content) {
        return of(values, content, true, Content.MAX_REF_BYTES);
    }

    private static Likeness of(Values values, @Nullable Object value, boolean isContent, long limit) {
        return Depth.walk(() -> {
            Encoder out = new Encoder(values, null, Envelope.VALUE, limit, 0).mergingEqual(true);
            Set<String> listed = new TreeSet<>();
            out.listedCaches = listed;
            out.isContent = isContent;
            out.skipCaches();
            out.write(value, Slot.ANY);
            return new Likeness(
                    Key.ofContent(out.finish()),
                    out.mutables > 0,
                    out.hasNamedConstant,
                    out.hasNamedMarker,
                    out.withMemos(),
                    listed);
        });
    }

    /**
     * That of a call's arguments, or null if they have none within the limit. Of one that the sender passes by its digest it
     * takes only the {@code Ref}s.
     */
    public static @Nullable Likeness ofArguments(
            Values values, @Nullable Object[] arguments, Values sender, long limit) {
        try {
            return of(
                    values,
                    Arrays.stream(arguments).map(sender.large::changeablePartOf).toList(),
                    false,
                    limit);
        } catch (Refusal _) {
            return null;
        }
    }

    /** Stands for a {@code Ref}'s content in another likeness. */
    void writeTo(Encoder out) {
        out.writeFixed(digest.high());
        out.writeFixed(digest.low());
        out.mutables += hasIdentity ? 1 : 0;
        out.hasNamedConstant |= namesConstant;
        out.hasNamedMarker |= namesMarker;
        withMemos.forEach(out::noteMemos);
        if (out.listedCaches != null) {
            out.listedCaches.addAll(listedCaches);
        }
    }
}
