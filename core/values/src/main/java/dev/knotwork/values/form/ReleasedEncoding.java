package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Refusal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of ordinary objects that release 0.1.0 wrote, which guesses from a class's code what can be left out.
 *
 * <p>A first answer cannot be computed again, and its key holds its arguments in that encoding. So they are still
 * written in it, but only after a copy that was made by it has proved to be like them. Every decoder reads it.
 */
public final class ReleasedEncoding {
    public final Values values;

    /** The name that each {@code Ref} has in this encoding. */
    private final Cache<Ref<?>, Key> names =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final Runnable release = names::invalidateAll;

    ReleasedEncoding(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    /** An argument that it already passes by its digest has been judged before. */
    public boolean keepsArguments(@Nullable Object[] arguments) {
        return keeps(Arrays.stream(arguments)
                .filter(argument -> values.large.recall(argument) == null)
                .toArray());
    }

    /** Whether it loses nothing of this value. The content of each {@code Ref} is judged by itself, when it is named. */
    private boolean keeps(@Nullable Object value) {
        try {
            Object copy = Depth.<@Nullable Object>walk(() -> {
                Copies.Scratch store = new Copies.Scratch();
                Encoder out = new Encoder(values, store, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
                out.write(value, Slot.ANY);
                return new Decoder(values.current(), out.finish(), store).read(Slot.ANY);
            });
            return likenessOf(copy).equals(likenessOf(value));
        } catch (Refusal _) {
            return false;
        }
    }

    private Key likenessOf(@Nullable Object value) {
        return Depth.walk(() -> {
            Encoder out = new Encoder(values.current(), null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
            out.naming = Constants.Naming.AS_RELEASED;
            out.mergingEqual(true).skipUnseen();
            out.write(value, Slot.ANY);
            return Key.ofContent(out.finish());
        });
    }

    /** @param current the name of the {@code Ref}'s content, which is stored under that name already */
    Key nameOf(Ref<?> ref, Key current) {
        Key name = names.getIfPresent(ref);
        if (name == null) {
            Object content = ref.get();
            name = current.equals(tryDigest(content)) || !keeps(content)
                    ? current
                    : Depth.walk(() -> values.refs.store(content, 0));
            HeldNames.hold(name);
            names.put(ref, name);
        }
        return name;
    }

    private @Nullable Key tryDigest(@Nullable Object content) {
        try {
            return values.refs.digest(content);
        } catch (Refusal _) {
            return null;
        }
    }
}
