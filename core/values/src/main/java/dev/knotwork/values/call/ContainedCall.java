package dev.knotwork.values.call;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.show.Preview;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What is kept of a failure that was contained, so that runs can list it. It is content, which that failure's outcome names.
 *
 * @param routine finds the function in a program
 * @param call the function and its arguments, for people
 */
public record ContainedCall(String routine, byte[] arguments, String call, String reason) {
    private static final int MOST_REASON_CHARS = 30_000;

    /** The reason for an exception that a function has thrown. */
    public static String reasonOf(byte[] thrown, ChunkStore store) {
        return Thrown.readAll(new ByteSource(thrown, store)).getFirst().toString();
    }

    /** Returns once it is durable. */
    public Key store(ChunkStore store) {
        ByteSink out = new ByteSink(store, Envelope.VALUE, Values.MAX_VALUE_BYTES);
        out.writeString(routine);
        Detours.writeEncoding(out, arguments);
        out.writeString(call);
        out.writeString(Preview.clip(reason, MOST_REASON_CHARS));
        byte[] bytes = out.finish();
        return Content.write(store, new ByteArrayInputStream(bytes), Envelope.names(bytes));
    }

    /** It throws a {@code KnotworkException} if that has been forgotten. */
    public static ContainedCall read(Key key, ChunkStore store) {
        try (InputStream stored = Content.read(store, key)) {
            ByteSource in = new ByteSource(stored.readAllBytes(), store);
            return new ContainedCall(in.readString(), Detours.readEncoding(in), in.readString(), in.readString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The outcome for a {@link ContainedSignature}, given the key under which this is stored. */
    public byte[] outcome(Key stored, ChunkStore store) {
        ByteSink out = new ByteSink(store, Envelope.THROWN, Values.MAX_VALUE_BYTES);
        out.keepAlive(stored);
        return Thrown.writeAll(out, List.of(Thrown.failure(reason)));
    }

    /** One line, for the list of a run's. */
    public String describe() {
        return call + ": " + Preview.clip(reason.lines().findFirst().orElse(""), 300);
    }
}
