package dev.knotwork.values.call;

import dev.knotwork.values.form.BucketOrder;
import dev.knotwork.values.form.BulkTable;
import dev.knotwork.values.form.Keying;
import dev.knotwork.values.form.PassedRefs;
import dev.knotwork.values.form.PieceReader;
import dev.knotwork.values.show.Preview;
import java.util.Arrays;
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

    private final @Nullable BulkTable bulk;

    /** See {@code Decoder.kept}. */
    @Nullable
    Object kept;

    @Nullable
    PassedRefs refs;

    boolean isFlat;

    PieceReader.@Nullable Read pieces;

    Keying keying = Keying.USUAL;
    private @Nullable Arguments likeness;
    private boolean isLasting;

    Received(
            MethodSignature signature,
            byte[] bytes,
            @Nullable Object[] values,
            @Nullable List<@Nullable Object> numbered,
            @Nullable BulkTable bulk) {
        this.signature = signature;
        this.bytes = bytes;
        this.values = values;
        this.numbered =
                bulk == null ? numbered : Arguments.followedBy(numbered == null ? List.of() : numbered, bulk.objects());
        this.bulk = bulk;
    }

    public @Nullable Object[] values() {
        return values;
    }

    /** See {@link Preview#unseen}. */
    public String describe() {
        return Preview.unseen(values, signature.values);
    }

    /** An outcome that was saved under another key, as these arguments need it. */
    public byte[] from(OtherKey key, byte[] outcome) {
        return renumber(outcome, key.objects(), ownNumbers());
    }

    byte[] to(OtherKey key, byte[] outcome) {
        return renumber(outcome, ownNumbers(), key.objects());
    }

    /**
     * What stands for them in a first answer's lasting key. It shows neither what their caches hold, nor which of their
     * equal parts are one object, nor what other functions read. An outcome that is saved under it refers to their
     * objects by the numbers that they have in it.
     */
    public byte[] likeness() {
        return lasting().bytes();
    }

    void rekey(Keying other) {
        keying = other;
        likeness = null;
    }

    /** Another copy of the arguments, with their tables in this order. */
    Received inOrder(@Nullable BucketOrder order) {
        return signature.readInOrder(bytes, order);
    }

    /** A lasting key that they have in some keying. It is null if they have none. */
    @Nullable
    OtherKey keyIn(Keying other) {
        Arguments found = signature.firstAnswerKeys().likeness(values, other);
        return found == null ? null : new OtherKey(found.bytes(), false, found.inOrder());
    }

    boolean hidesConstants() {
        return signature.firstAnswerKeys().hidesConstants(this);
    }

    /** Whether two outcomes for these arguments are the same answer. */
    public boolean isSameAnswer(byte[] one, byte[] other) {
        if (Arrays.equals(one, other)) {
            return true;
        }
        List<@Nullable Object> objects = PassedRefs.after(ownNumbers(), refs);
        return !Outcomes.isThrown(one)
                && !Outcomes.isThrown(other)
                && areAlike(signature.readResult(one, objects), signature.readResult(other, objects));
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
            Arguments found = signature.firstAnswerKeys().likeness(values, keying);
            likeness = found != null ? found : new Arguments(bytes);
        }
        return likeness;
    }

    List<@Nullable Object> lastingNumbers() {
        return lasting().bytes() == bytes ? ownNumbers() : lasting().inOrder();
    }

    List<@Nullable Object> ownNumbers() {
        return numbered == null ? List.of() : numbered;
    }

    private byte[] renumber(byte[] outcome, List<@Nullable Object> from, List<@Nullable Object> to) {
        boolean isSame = !Outcomes.needsArguments(outcome)
                || (from.size() == to.size() && IntStream.range(0, to.size()).allMatch(i -> from.get(i) == to.get(i)));
        return isSame ? outcome : signature.renumber(outcome, PassedRefs.after(from, refs), PassedRefs.after(to, refs));
    }

    /** The objects that the body's outcome may refer to. */
    List<@Nullable Object> referable() {
        return PassedRefs.after(isLasting ? lastingNumbers() : ownNumbers(), refs);
    }

    /** Throws if the body has changed one, since in plain Java its caller would see that. */
    public void checkUnchanged() {
        if (numbered != null) {
            ChangeCheck.run(signature, this, bytes, numbered, bulk);
        }
    }

    /** Whether two results differ at most in the orders of hash tables. */
    public boolean areAlike(@Nullable Object result, @Nullable Object other) {
        return signature.values.areAlike(result, other);
    }

    /** The outcome of a body that returned. Where the result holds an argument's mutable object, so will its copy. */
    public byte[] encodeResult(@Nullable Object result) {
        return signature.encodeResult(result, isLasting || refs != null ? referable() : numbered);
    }
}
