package dev.knotwork.values.call;

import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.form.Values;

/**
 * The arguments of a call that runs no body, and has this outcome unless its key has one already. A failure is never saved,
 * so to offer one is only to look.
 *
 * @param keyed what stands for the arguments in its key
 */
public record Offer(byte[] keyed, byte[] outcome) {
    /** No other arguments have this kind, so nothing takes an offer for values. */
    private static final int KIND = Envelope.THROWN;

    public byte[] toBytes(ChunkStore store) {
        ByteSink out = new ByteSink(store, KIND, Values.MAX_VALUE_BYTES);
        out.writeBytes(keyed);
        Detours.writeEncoding(out, outcome);
        return out.finish();
    }

    public static Offer read(byte[] bytes, ChunkStore store) {
        ByteSource in = new ByteSource(bytes, store);
        return new Offer(in.readBytes(), Detours.readEncoding(in));
    }
}
