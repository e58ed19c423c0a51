package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the bytes of one encoding, and streams them to the store once they outgrow a chunk. No number is ever split
 * between two chunks, which {@link ByteSource} relies on.
 */
public class ByteSink {
    public static final int MOST_NUMBER_BYTES = 9;

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Copies {@code count} elements of an array, starting at {@code from}, to or from a buffer. */
    public interface Slice {
        void copy(ByteBuffer buffer, int from, int count);
    }

    private record Awaited(CompletableFuture<?> durable, long bytes) {}

    /** What a tiny piece counts as, which bounds their number. */
    private static final long LEAST_AWAITED_BYTES = 1 << 10;

    private final @Nullable ChunkStore store;
    private final long limit;
    private int kind;
    private byte[] buffer = new byte[48];
    private int used;
    private long flushed;
    private @Nullable ContentWriter content;
    private @Nullable Set<Key> names;
    private @Nullable Queue<Awaited> awaited;
    private long awaitedBytes;
    private long newContentBytes;

    /** Without a store, long encodings are hashed and dropped. */
    public ByteSink(@Nullable ChunkStore store, int kind, long limit) {
        this.store = store;
        this.limit = limit;
        this.kind = kind;
        buffer[used++] = Envelope.header(kind);
    }

    /** Makes room for an encoding of about this length, of at most a chunk, so that the buffer need not grow in steps. */
    public final void expect(int length) {
        if (length > buffer.length) {
            buffer = Arrays.copyOf(buffer, length);
        }
    }

    /** Gives the finished encoding another kind. */
    public final void relabel(int other) {
        kind = other;
        if (flushed == 0) {
            buffer[0] = Envelope.header(other);
        }
    }

    public final long position() {
        return flushed + used;
    }

    public final void writeByte(int value) {
        reserve(1);
        buffer[used++] = (byte) value;
    }

    public final void writeFixed(long value) {
        reserve(Long.BYTES);
        LONGS.set(buffer, used, value);
        used += Long.BYTES;
    }

    /** One to nine bytes: the nearer to zero, the fewer. */
    public final void writeNumber(long value) {
        reserve(MOST_NUMBER_BYTES);
        used = putNumber(buffer, used, value);
    }

    /** Writes a number into an array, and returns where it ends. */
    public static int putNumber(byte[] bytes, int start, long value) {
        int at = start;
        long rest = (value << 1) ^ (value >> 63);
        for (int i = 0; i < 8 && (rest & ~0x7fL) != 0; i++) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at] = (byte) rest;
        return at + 1;
    }

    /** Latin-1 where that is enough, and else raw UTF-16, because UTF-8 cannot hold a lone surrogate. */
    @SuppressWarnings("deprecation") // The one copy of a string's low bytes that allocates nothing.
    public final void writeString(String text) {
        int length = text.length();
        int bits = 0;
        for (int i = 0; i < length; i++) {
            bits |= text.charAt(i);
        }
        if (bits > 0xff) {
            writeNumber(~length);
            writeSlices(length, 2, (to, from, count) -> to.asCharBuffer().put(text, from, from + count));
            return;
        }
        writeNumber(length);
        for (int from = 0, count; from < length; from += count) {
            count = reserveRun(length - from, 1);
            text.getBytes(from, from + count, buffer, used);
            used += count;
        }
    }

    public final void writeBytes(byte[] bytes) {
        writeNumber(bytes.length);
        writeSlices(bytes.length, 1, (to, from, count) -> to.put(bytes, from, count));
    }

    /** Writes bytes as they are, if they fit in the first chunk, and says whether they did. */
    public final boolean tryToRepeat(byte[] bytes) {
        if (position() + bytes.length > ChunkStore.MAX_BYTES) {
            return false;
        }
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, used, bytes.length);
        used += bytes.length;
        return true;
    }

    /** What has been written since a position, or null if the encoding has outgrown its first chunk. */
    public final byte @Nullable [] writtenSince(long start) {
        return flushed == 0 ? Arrays.copyOfRange(buffer, (int) start, used) : null;
    }

    public final void writeSlices(int length, int width, Slice slice) {
        for (int from = 0, count; from < length; from += count) {
            count = reserveRun(length - from, width);
            slice.copy(ByteBuffer.wrap(buffer, used, count * width).order(ByteOrder.LITTLE_ENDIAN), from, count);
            used += count * width;
        }
    }

    /** Writes the key of stored content, which must live as long as this encoding. */
    public final void writeName(Key key) {
        writeFixed(key.high());
        writeFixed(key.low());
        keepAlive(key);
    }

    public final void keepAlive(Key key) {
        if (names == null) {
            names = new LinkedHashSet<>();
        }
        names.add(key);
    }

    /** The finished encoding, at most a chunk long. */
    public final byte[] finish() {
        complete();
        if (content == null && names == null) {
            return used == buffer.length ? buffer : Arrays.copyOf(buffer, used);
        }
        List<Key> named = named();
        if (fitsEnvelope()) {
            return Envelope.naming(buffer, used, named);
        }
        return Envelope.spilled(kind, storeRest(), position());
    }

    /**
     * Lets {@link #finish} return before the content that it names is durable, and makes the caller answer for that. It is
     * null if there is nothing to wait for, or if the encoding must be stored itself, which cannot begin any sooner.
     */
    public final @Nullable Unsynced takeUnsynced() {
        if (awaited == null || !fitsEnvelope()) {
            return null;
        }
        Unsynced all = new Unsynced(
                CompletableFuture.allOf(awaited.stream().map(Awaited::durable).toArray(CompletableFuture<?>[]::new)),
                (int) awaitedBytes);
        awaited = null;
        awaitedBytes = 0;
        return all;
    }

    private boolean fitsEnvelope() {
        int count = names == null ? 0 : names.size();
        return content == null && count <= Envelope.MAX_NAMES && used + count * Key.BYTES < ChunkStore.MAX_BYTES;
    }

    public final Key finishAsContent() {
        complete();
        return storeRest();
    }

    /** Like {@link #finishAsContent}, but it need not wait. */
    public final Storing beginStoring() {
        complete();
        checkLimit(0);
        return content().begin(Arrays.copyOf(buffer, used), named());
    }

    /** Content that this encoding names is stored meanwhile, so that many small pieces share a sync. */
    public final void awaitBeforeFinishing(CompletableFuture<?> durable, long bytes) {
        if (awaited == null) {
            awaited = new ArrayDeque<>();
        }
        Awaited piece = new Awaited(durable, Math.max(bytes, LEAST_AWAITED_BYTES));
        awaited.add(piece);
        countNewContent(bytes);
        awaitedBytes += piece.bytes;
        awaitDownTo(Unsynced.MOST_BYTES);
    }

    /** This encoding is the first to name so much content. */
    public final void countNewContent(long bytes) {
        newContentBytes += bytes;
    }

    /** Its length, with that of the content that it is the first to name. */
    public final long ownBytes() {
        return position() + newContentBytes;
    }

    private void awaitDownTo(long bytes) {
        while (awaited != null && awaitedBytes > bytes) {
            Awaited oldest = awaited.remove();
            awaitedBytes -= oldest.bytes;
            Content.await(oldest.durable);
        }
    }

    private void complete() {
        checkComplete();
        awaitDownTo(0);
    }

    /** A last chance to reject what has been written. */
    protected void checkComplete() {}

    private Key storeRest() {
        checkLimit(0);
        return content().finish(Arrays.copyOf(buffer, used), named());
    }

    private List<Key> named() {
        return names == null ? List.of() : List.copyOf(names);
    }

    /** Makes room for as many of the elements as fit in this chunk, at least one, and says how many. */
    private int reserveRun(int count, int width) {
        long wanted = (long) count * width;
        if (wanted > buffer.length - used) {
            checkLimit(wanted);
            makeRoom((int) Math.max(width, Math.min(wanted, ChunkStore.MAX_BYTES - used)));
        }
        return Math.min(count, (buffer.length - used) / width);
    }

    private void reserve(int bytes) {
        if (bytes > buffer.length - used) {
            makeRoom(bytes);
        }
    }

    private void makeRoom(int bytes) {
        if (used + bytes > ChunkStore.MAX_BYTES) {
            checkLimit(0);
            content().add(used == buffer.length ? buffer : Arrays.copyOf(buffer, used));
            flushed += used;
            buffer = new byte[ChunkStore.MAX_BYTES];
            used = 0;
        } else if (bytes > buffer.length - used) {
            int length = Math.max(used + bytes, 2 * buffer.length);
            buffer = Arrays.copyOf(buffer, Math.min(length, ChunkStore.MAX_BYTES));
        }
    }

    private void checkLimit(long more) {
        if (position() + more > limit) {
            throw new Refusal("it is larger than the limit of " + (limit >> 20)
                    + " MB. Split it into parts, and pass each as a Ref");
        }
    }

    private ContentWriter content() {
        if (content == null) {
            content = new ContentWriter(store);
        }
        return content;
    }
}
