package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.content.HeldNames;
import java.lang.ref.Reference;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes a large immutable argument as a {@code Ref} would be, so that a parent that gives it to each of its children
 * encodes it once, and each worker decodes it once. Only the argument decides this, so every caller gets the same key.
 * An argument that has an identity must be copied, so its large immutable fields are passed in this way instead.
 */
public final class LargeArguments {
    /** Below this, storing an argument that is passed only once would cost more than encoding it many times. */
    public static final int MIN_BYTES = 64 << 10;

    /** The large fields that have been found in one list of arguments, which is encoded again after each find. */
    public static final class Fields {
        private @Nullable IdentityHashMap<Object, Ref<?>> found;
        private boolean grown;

        /** Whether one has been found since the last call, so that the encoding so far must be dropped. */
        public boolean takeNews() {
            boolean news = grown;
            grown = false;
            return news;
        }

        void write(Encoder out, Object value, Slot slot) {
            LargeArguments large = out.large();
            Ref<?> ref = found == null ? null : found.get(value);
            ref = ref == null && slot.hadLarge ? large.recall(value) : ref;
            if (ref != null) {
                try {
                    large.write(out, ref);
                } finally {
                    Reference.reachabilityFence(value);
                }
                return;
            }
            long start = out.position();
            out.write(value, slot);
            ref = out.position() - start >= MIN_BYTES ? large.admit(value) : null;
            if (ref != null) {
                found = found == null ? new IdentityHashMap<>() : found;
                found.put(value, ref);
                slot.hadLarge = true;
                grown = true;
            }
        }
    }

    private final Values values;

    /** Each {@code Ref} holds its argument weakly, so that it is remembered for just as long as the program has it. */
    private final Cache<Object, Ref<?>> known = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build();

    /** The program's own {@code Ref}s in each, whose content may change although the argument cannot. */
    private final Cache<Ref<?>, List<Ref<?>>> inside =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final Runnable release = known::invalidateAll;

    LargeArguments(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    /** What stands for this object, or null unless {@link #admit} has been given it. */
    public @Nullable Ref<?> recall(@Nullable Object argument) {
        return argument == null ? null : known.getIfPresent(argument);
    }

    /** Takes an argument that has proved to be large. Returns null if it could change, and so must be encoded each time. */
    public @Nullable Ref<?> admit(Object argument) {
        Ref<?> ref = recall(argument);
        if (ref != null) {
            return ref;
        }
        List<Ref<?>> refs = Immutability.refsInFixed(argument, values.forms);
        if (refs == null || !Immutability.isShareable(argument, values.forms)) {
            return null;
        }
        Ref<?> made = Refs.weaklyHolding(argument);
        inside.put(made, refs);
        return values.forms.halfBuilt.mayBeIn(argument) ? made : known.get(argument, _ -> made);
    }

    /** Writes what decodes to the content itself. */
    public void write(Encoder out, Ref<?> ref) {
        Objects.requireNonNull(inside.getIfPresent(ref)).forEach(Refs::check);
        out.beginObject();
        out.writeByte(values.forms.bind(Refs.StandIn.class).tag());
        if (out.isLikeness()) {
            values.refs.writeLikeness(out, ref);
        } else {
            values.refs.write(out, ref, false);
        }
    }
}
