package dev.knotwork.store;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Makes the entries for {@link ResultStore#apply} that drop old results, alike on every replica. */
public final class Forget {
    /** Keeping a result copies it, and applying one entry should copy no more than about 64 MB. */
    private static final int KEYS_PER_ENTRY = 256;

    private Forget() {}

    /**
     * The entries that drop every result saved before a time, except for some keys. Only the last entry drops
     * anything, so <b>append it only when all the others are known to be applied</b>. Stopping early does no harm.
     *
     * @param keep keys that stay, and from then on count as newly saved. Those that are absent or young are ignored.
     */
    public static List<byte[]> entries(long beforeMillis, Set<Key> keep) {
        List<byte[]> entries = new ArrayList<>();
        keep.stream().gather(Gatherers.windowFixed(KEYS_PER_ENTRY)).forEachOrdered(keys -> {
            ByteBuffer body = ByteBuffer.allocate(keys.size() * Key.BYTES);
            keys.forEach(key -> body.putLong(key.high()).putLong(key.low()));
            entries.add(Frame.of(Frame.Kind.KEEP, keys.size(), beforeMillis, body.flip())
                    .toEntry());
        });
        entries.add(Frame.of(Frame.Kind.FORGET, 0, beforeMillis, ByteBuffer.allocate(0))
                .toEntry());
        return entries;
    }

    static List<Key> keys(Frame keep) {
        ByteBuffer body = keep.body().duplicate();
        return Stream.generate(() -> new Key(body.getLong(), body.getLong()))
                .limit(keep.count())
                .toList();
    }
}
