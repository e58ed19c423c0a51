package dev.knotwork.sim.cluster;

import dev.knotwork.coordinator.shard.Results;
import dev.knotwork.store.Sighting;
import dev.knotwork.store.log.Records;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The results in one shard's committed log, in a map that never forgets. */
final class MemoryShard implements ShardState {
    private static final int HEADER_BYTES = new ResultBatch().bytes();

    private final Map<Key, Saved> results = new HashMap<>();
    private final BiConsumer<Key, byte[]> onSaved;
    private int entries;
    private long losses;

    private record Saved(int entry, byte[] value) {}

    MemoryShard(BiConsumer<Key, byte[]> onSaved) {
        this.onSaved = onSaved;
    }

    /** Reads a {@link ResultBatch}. */
    static void forEachRecord(byte[] entry, BiConsumer<Key, byte[]> visitor) {
        ByteBuffer in = ByteBuffer.wrap(entry);
        for (int at = HEADER_BYTES; at < entry.length; at += Records.size(in, at)) {
            visitor.accept(Records.key(in, at), Records.value(in, at));
        }
    }

    @Override
    public void commit(byte[] entry) {
        forEachRecord(entry, (key, value) -> {
            if (results.putIfAbsent(key, new Saved(entries, value)) == null) {
                onSaved.accept(key, value);
            } else {
                losses++;
            }
        });
        entries++;
    }

    @Override
    public Results seenIn(Raft.Term term, Runnable onRetirement) {
        return new Results() {
            @Override
            public byte @Nullable [] get(Key key) {
                Saved saved = results.get(key);
                return saved != null && saved.entry() < term.applied ? saved.value() : null;
            }

            /** Half of the saved keys count as older ones, and so does an eighth of the others, as if a filter were wrong. */
            @Override
            public Sighting screen(List<Key> keys) {
                long recent = 0;
                long older = 0;
                for (int i = 0; i < keys.size(); i++) {
                    Key key = keys.get(i);
                    boolean saved = get(key) != null;
                    if ((key.low() & (saved ? 1 : 7)) == 0) {
                        older |= 1L << i;
                    } else if (saved) {
                        recent |= 1L << i;
                    }
                }
                return new Sighting(recent, older);
            }

            @Override
            public long count() {
                return results.size();
            }

            @Override
            public long losses() {
                return losses;
            }
        };
    }
}
