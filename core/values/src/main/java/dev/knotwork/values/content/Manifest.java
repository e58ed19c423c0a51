package dev.knotwork.values.content;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The chunk whose key names a piece of content. Content stays alive by its manifest, its chunks and all that it names.
 *
 * @param chunks the keys of the chunks that hold the bytes, in order
 * @param named the keys of the manifests that this content refers to, such as those of the {@code Ref}s inside it
 * @param tail the bytes after the last chunk, which lets small content be read in one round trip
 */
public record Manifest(List<Key> chunks, List<Key> named, byte[] tail) {
    // Together these fit in one chunk.
    static final int MAX_CHUNKS = 12 * 1024;
    static final int MAX_NAMED = 1024;
    static final int MAX_TAIL = 32 * 1024;

    private static final int VERSION = 0x4b4d_0001;

    static Manifest parse(byte[] chunk) {
        ByteBuffer in = ByteBuffer.wrap(chunk);
        if (in.remaining() < Integer.BYTES || in.getInt() != VERSION) {
            throw new KnotworkException("Stored content is in a format that this version of Knotwork cannot read");
        }
        List<Key> chunks = readKeys(in);
        List<Key> named = readKeys(in);
        byte[] tail = new byte[in.remaining()];
        in.get(tail);
        return new Manifest(chunks, named, tail);
    }

    /** All that a manifest lists, or nothing if the bytes are no manifest. */
    static List<Key> listedIn(byte[] bytes) {
        // Every result comes here, and on the patched JDK a buffer costs more than the first byte.
        if (bytes.length < Integer.BYTES
                || bytes[0] != VERSION >> 24
                || ByteBuffer.wrap(bytes).getInt() != VERSION) {
            return List.of();
        }
        try {
            Manifest manifest = parse(bytes);
            return Stream.concat(manifest.chunks.stream(), manifest.named.stream())
                    .toList();
        } catch (BufferUnderflowException _) {
            // It is a chunk that happens to begin like one.
            return List.of();
        }
    }

    byte[] toBytes() {
        ByteBuffer out =
                ByteBuffer.allocate(3 * Integer.BYTES + (chunks.size() + named.size()) * Key.BYTES + tail.length);
        out.putInt(VERSION);
        for (List<Key> keys : List.of(chunks, named)) {
            out.putInt(keys.size());
            keys.forEach(key -> out.putLong(key.high()).putLong(key.low()));
        }
        return out.put(tail).array();
    }

    private static List<Key> readKeys(ByteBuffer in) {
        List<Key> keys = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            keys.add(new Key(in.getLong(), in.getLong()));
        }
        return List.copyOf(keys);
    }
}
