package dev.knotwork.values.call;

import dev.knotwork.values.content.Content;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A call's arguments on its body's side. */
public final class Received {
    private final MethodSignature signature;
    private final byte[] bytes;
    private final @Nullable Object[] values;

    /** The objects that the encoding gave numbers to, in order. It is null if all are deeply immutable. */
    final @Nullable List<@Nullable Object> numbered;

    /** See {@code Decoder.kept}. */
    @Nullable
    Object kept;

    private @Nullable Arguments likeness;
    private boolean isLasting;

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
     * Other arguments under which this call's answer may have been saved, or null. The released key of a first answer shows
     * which equal parts of large arguments are one object, and which objects any function reads from static fields. These
     * show neither.
     */
    public @Nullable Arguments merged() {
        return signature.hasOtherKeys() ? signature.firstAnswerKeys().merged(values, bytes) : null;
    }

    /** The outcome of such other arguments, as these need it. */
    public byte[] from(Arguments other, byte[] outcome) {
        return renumber(outcome, other.inOrder(), ownNumbers());
    }

    /** The same for an outcome that was found on a detour. */
    public byte[] from(Detours.Detour detour, byte[] outcome) {
        if (!Outcomes.needsArguments(outcome)) {
            return outcome;
        }
        List<@Nullable Object> objects = new ArrayList<>(
                detour.showsLess()
                        ? signature.receive(detour.arguments()).ownNumbers()
                        : Collections.<@Nullable Object>nCopies(detour.numbers().size(), null));
        for (int i = 0; i < objects.size(); i++) {
            int own = detour.numbers().get(i);
            if (own >= 0 && own < ownNumbers().size()) {
                objects.set(i, ownNumbers().get(own));
            }
        }
        detour.names().forEach((number, names) -> signature.named(names).forEach(own -> objects.set(number, own)));
        return signature.renumber(outcome, objects, ownNumbers());
    }

    /** Whether they can hold the copy of a constant. */
    public boolean mayHoldCopies() {
        return numbered != null || !Content.namedBy(bytes).isEmpty();
    }

    /**
     * What stands for them in a first answer's lasting key. It shows neither what their caches hold, nor which of their
     * equal parts are one object, nor what other functions read. An outcome that is saved under it refers to their
     * objects by the numbers that they have in it.
     */
    public byte[] likeness() {
        return lasting().bytes();
    }

    /** Has the body's outcome encoded for the {@link #likeness}. It must be called before the body runs. */
    void answerForLikeness() {
        var _ = lasting();
        isLasting = true;
    }

    public byte[] fromLasting(byte[] outcome) {
        return renumber(outcome, lastingNumbers(), ownNumbers());
    }

    public byte[] toLasting(byte[] outcome) {
        return renumber(outcome, ownNumbers(), lastingNumbers());
    }

    private Arguments lasting() {
        if (likeness == null) {
            Arguments found = signature.firstAnswerKeys().likeness(values, bytes);
            likeness = found != null ? found : new Arguments(bytes);
        }
        return likeness;
    }

    private List<@Nullable Object> lastingNumbers() {
        return lasting().bytes() == bytes ? ownNumbers() : lasting().inOrder();
    }

    private List<@Nullable Object> ownNumbers() {
        return numbered == null ? List.of() : numbered;
    }

    private byte[] renumber(byte[] outcome, List<@Nullable Object> from, List<@Nullable Object> to) {
        boolean isSame = !Outcomes.needsArguments(outcome)
                || (from.size() == to.size() && IntStream.range(0, to.size()).allMatch(i -> from.get(i) == to.get(i)));
        return isSame ? outcome : signature.renumber(outcome, from, to);
    }

    /** The objects that the body's outcome may refer to. */
    List<@Nullable Object> referable() {
        return isLasting ? lastingNumbers() : ownNumbers();
    }

    /** Throws if the body has changed one, since in plain Java its caller would see that. */
    public void checkUnchanged() {
        if (numbered != null) {
            signature.checkUnchanged(values, bytes, numbered);
        }
    }

    /** The outcome of a body that returned. Where the result holds an argument's mutable object, so will its copy. */
    public byte[] encodeResult(@Nullable Object result) {
        return signature.encodeResult(result, isLasting ? lastingNumbers() : numbered);
    }
}
