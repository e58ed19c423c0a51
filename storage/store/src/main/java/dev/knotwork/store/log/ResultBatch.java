package dev.knotwork.store.log;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.nio.ByteBuffer;

/** Gathers results into one entry for a store to apply. It is reusable, and belongs to one thread. */
public final class ResultBatch {
    public static final int MAX_VALUE_BYTES = 1024 * 1024;

    private ByteBuffer body = ByteBuffer.allocate(4096);
    private int size;
    private boolean names;

    /** Adds a result. If a key comes twice, the first value counts. */
    public void add(Key key, byte[] value) {
        if (value.length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("A value of " + value.length + " bytes is over the store's limit of "
                    + MAX_VALUE_BYTES + ". Save it in chunks.");
        }
        int needed = Records.MAX_HEAD_BYTES + value.length;
        if (body.remaining() < needed) {
            body = ByteBuffer.allocate(2 * (body.position() + needed)).put(body.flip());
        }
        Records.write(body, key, value);
        size++;
        names = names || !Content.keptFor(value).isEmpty();
    }

    /** How long the entry would be if it were finished now. A result adds its value and at most 25 bytes. */
    public int bytes() {
        return Frame.HEADER_BYTES + body.position();
    }

    /**
     * Gives the entry, and empties the batch.
     *
     * @param nowMillis the leader's wall clock, by which the results are later forgotten
     */
    public byte[] finish(long nowMillis) {
        return finishFrame(nowMillis).withPadding(true).toEntry();
    }

    /** The same, for records that have won in another store at this time. */
    public byte[] finishCopy(long time) {
        return Frame.of(Frame.Kind.COPY, 0, time, ByteBuffer.wrap(finish(time))).toEntry();
    }

    /** The frame shares the batch's memory until the next {@link #add}. */
    public Frame finishFrame(long time) {
        Frame.Kind kind = names ? Frame.Kind.NAMING_RESULTS : Frame.Kind.RESULTS;
        Frame frame = Frame.of(kind, size, time, body.slice(0, body.position()));
        body.clear();
        size = 0;
        names = false;
        return frame;
    }
}
