package dev.knotwork.values.call;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call's arguments on its body's side. */
public final class Received {
    private final MethodSignature signature;
    private final byte[] bytes;
    private final @Nullable Object[] values;

    /** The objects that the encoding gave numbers to, in order. It is null if all are deeply immutable. */
    final @Nullable List<@Nullable Object> numbered;

    Received(
            MethodSignature signature,
            byte[] bytes,
            @Nullable Object[] values,
            @Nullable List<@Nullable Object> numbered) {
        this.signature = signature;
        this.bytes = bytes;
        this.values = values;
        this.numbered = numbered;
    }

    public @Nullable Object[] values() {
        return values;
    }

    /**
     * The arguments of the call that answers for this one, or null if its own body is to run. The key of a first answer
     * shows which equal parts of large arguments are one object. So such calls, unless they have a saved answer, all ask
     * the one in which those parts are merged.
     */
    public @Nullable Arguments merged() {
        return signature.merged(values, bytes);
    }

    /** Throws if the body has changed one, since in plain Java its caller would see that. */
    public void checkUnchanged() {
        if (numbered != null) {
            signature.checkUnchanged(values, bytes, numbered);
        }
    }

    /** The outcome of a body that returned. Where the result holds an argument's mutable object, so will its copy. */
    public byte[] encodeResult(@Nullable Object result) {
        return signature.encodeResult(result, numbered);
    }
}
