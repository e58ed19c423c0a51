package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.content.HeldNames;
import org.jspecify.annotations.Nullable;

/**
 * Passes a large immutable argument as a {@code Ref} would be, so that a parent that gives it to each of its children
 * encodes it once, and each worker decodes it once. Only the argument decides this, so every caller gets the same key.
 */
public final class LargeArguments {
    /** Below this, storing an argument that is passed only once would cost more than encoding it many times. */
    public static final int MIN_BYTES = 64 << 10;

    private static final int MOST_REMEMBERED = 64;

    private final Values values;
    private final Cache<Object, Ref<?>> known = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .build();
    private final Runnable release = known::invalidateAll;

    LargeArguments(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    /** What stands for this object, or null unless {@link #admit} has lately been given it. */
    public @Nullable Ref<?> recall(@Nullable Object argument) {
        return argument == null ? null : known.getIfPresent(argument);
    }

    /** Takes an argument that has proved to be large. Returns null if it could change, and so must be encoded each time. */
    public @Nullable Ref<?> admit(Object argument) {
        Ref<?> ref = recall(argument);
        if (ref == null
                && Immutability.isFixed(argument, values.forms)
                && Immutability.isShareable(argument, values.forms)) {
            ref = known.get(argument, Ref::of);
        }
        return ref;
    }

    /** Writes what decodes to the content itself. */
    public void write(Encoder out, Ref<?> ref) {
        out.writeByte(values.forms.bind(Refs.StandIn.class).tag());
        values.refs.write(out, ref, false);
    }
}
