package dev.knotwork.values.call;

import dev.knotwork.Contained;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.form.Values;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** That of a function whose caller gets a {@link Contained}. A value is encoded as the function's own, and a failure as an exception. */
public record ContainedSignature(Signature plain, ChunkStore store) implements Signature {
    @Override
    public Arguments pass(@Nullable Object[] arguments) {
        return plain.pass(arguments);
    }

    @Override
    public Arguments passEarly(@Nullable Object[] arguments) {
        return plain.passEarly(arguments);
    }

    @Override
    public Received receive(byte[] arguments) {
        return plain.receive(arguments);
    }

    @Override
    public String describeArguments(byte[] arguments) {
        return plain.describeArguments(arguments);
    }

    @Override
    public byte[] encodeResult(@Nullable Object result) {
        Contained<?> contained = (Contained<?>) Objects.requireNonNull(result);
        return contained.failed()
                ? Thrown.writeAll(
                        new ByteSink(store, Envelope.THROWN, Values.MAX_VALUE_BYTES),
                        List.of(Thrown.failure(contained.reason())))
                : plain.encodeResult(contained.value());
    }

    @Override
    public byte[] encodeThrown(Throwable thrown, String call) {
        return plain.encodeThrown(thrown, call);
    }

    @Override
    public Contained<?> decodeOutcome(byte[] outcome, @Nullable Arguments passed) throws Throwable {
        if (Envelope.kind(outcome) != Envelope.THROWN) {
            return new Contained.Value<@Nullable Object>(plain.decodeOutcome(outcome, passed));
        }
        return new Contained.Failure<>(String.valueOf(
                Thrown.readAll(new ByteSource(outcome, store)).getFirst().message()));
    }

    @Override
    public boolean isShareable(@Nullable Object result) {
        return result instanceof Contained<?> contained && (contained.failed() || plain.isShareable(contained.value()));
    }

    @Override
    public boolean isKnownImmutable(Object argument) {
        return plain.isKnownImmutable(argument);
    }
}
