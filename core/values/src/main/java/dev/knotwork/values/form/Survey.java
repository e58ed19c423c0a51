package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a value is like at one moment. Taking it stores nothing.
 *
 * @param objects those in it that have an identity, compared by that. Without any, it cannot change.
 */
public record Survey(Key digest, Set<Object> objects) {
    /** @param purpose begins the message if the value cannot be encoded */
    public static Survey of(Values values, @Nullable Object value, String purpose) {
        try {
            return Depth.walk(() -> {
                Encoder out = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
                out.write(value, Slot.ANY);
                Key digest = Key.ofContent(out.finish());
                Map<Object, Integer> numbered = out.numbered();
                return new Survey(digest, numbered == null ? Set.of() : numbered.keySet());
            });
        } catch (RuntimeException e) {
            throw Refusal.explain(purpose, e);
        }
    }
}
