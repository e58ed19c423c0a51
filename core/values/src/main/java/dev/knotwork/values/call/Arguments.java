package dev.knotwork.values.call;

import dev.knotwork.values.content.Abridged;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call's arguments on the caller's side: their bytes, and the objects in them that its result may hold too. */
public final class Arguments {
    private final byte[] bytes;
    private final List<Abridged.Cut> repeated;

    /** The objects that the encoding gave numbers to, if any. */
    final @Nullable Map<Object, Integer> numbered;

    /** Arguments that hold nothing mutable. */
    public Arguments(byte[] bytes) {
        this(bytes, null, List.of());
    }

    Arguments(byte[] bytes, @Nullable Map<Object, Integer> numbered, List<Abridged.Cut> repeated) {
        this.repeated = repeated;
        this.bytes = bytes;
        this.numbered = numbered;
    }

    public byte[] bytes() {
        return bytes;
    }

    /** What to send for a top-level call. It can block. See {@link Abridged}. */
    public byte[] abridged() {
        return Abridged.of(bytes, repeated);
    }

    /** Whether they hold a mutable object, without which no result can {@link Outcomes#needsArguments need} them. */
    public boolean mayBeNeeded() {
        return numbered != null;
    }
}
