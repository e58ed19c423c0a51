package dev.knotwork.values.call;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call's arguments on the caller's side: their bytes, and the objects in them that its result may hold too. */
public final class Arguments {
    private final byte[] bytes;

    /** The objects that the encoding gave numbers to, if any. */
    final @Nullable Map<Object, Integer> numbered;

    /** Arguments that hold nothing mutable. */
    public Arguments(byte[] bytes) {
        this(bytes, null);
    }

    Arguments(byte[] bytes, @Nullable Map<Object, Integer> numbered) {
        this.bytes = bytes;
        this.numbered = numbered;
    }

    public byte[] bytes() {
        return bytes;
    }

    /** Whether they hold a mutable object, without which no result can {@link Outcomes#needsArguments need} them. */
    public boolean mayBeNeeded() {
        return numbered != null;
    }
}
