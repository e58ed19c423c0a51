package dev.knotwork.sim.cluster;

import dev.knotwork.coordinator.shard.Results;
import dev.knotwork.store.ResultStore;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.log.Frame;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard in the product's own store, which can forget and be mended. Each leader has a copy. */
final class StoredShard implements ShardState {
    private final Supplier<ResultStore> newStore;
    private final BiConsumer<Key, byte[]> onSaved;
    private final List<byte[]> entries = new ArrayList<>();
    private final Map<Raft.Term, Copy> leaders = new HashMap<>();

    /** Has every committed entry. */
    private Copy committed;

    StoredShard(Supplier<ResultStore> newStore, BiConsumer<Key, byte[]> onSaved) {
        this.newStore = newStore;
        this.onSaved = onSaved;
        committed = new Copy(newStore.get());
    }

    @Override
    public void commit(byte[] entry) {
        entries.add(entry);
        committed.catchUp(entries);
        if (!holdsRecords(entry)) {
            return;
        }
        MemoryShard.forEachRecord(entry, (key, _) -> {
            byte[] winner = committed.get(key);
            if (winner != null && !key.equals(Key.ofContent(winner))) {
                onSaved.accept(key, winner);
            }
        });
    }

    private static boolean holdsRecords(byte[] entry) {
        try {
            Frame.Kind kind = Frame.read(ByteBuffer.wrap(entry), Frame.IN_ENTRY).kind();
            return kind == Frame.Kind.RESULTS || kind == Frame.Kind.NAMING_RESULTS;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Results seenIn(Raft.Term term, Runnable onRetirement) {
        Copy copy = new Copy(newStore.get());
        copy.catchUp(entries.subList(0, term.applied));
        leaders.put(term, copy);
        term.onApply = () -> {
            Marks before = copy.marks();
            copy.catchUp(entries);
            if (copy.marks().retiresMoreThan(before)) {
                onRetirement.run();
            }
        };
        return copy;
    }

    Results committed() {
        return committed;
    }

    ResultStore storeOf(Raft.Term term) {
        return Objects.requireNonNull(leaders.get(term)).store;
    }

    /** Keeps only so many entries. No leader may be running. */
    void rollBack(int kept) {
        entries.subList(kept, entries.size()).clear();
        committed = new Copy(newStore.get());
        committed.catchUp(entries);
    }

    private static final class Copy implements Results {
        final ResultStore store;
        private int applied;
        private long losses;

        Copy(ResultStore store) {
            this.store = store;
        }

        void catchUp(List<byte[]> log) {
            try {
                for (; applied < log.size(); applied++) {
                    losses += store.apply(applied, ByteBuffer.wrap(log.get(applied)))
                            .size();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public byte @Nullable [] get(Key key) {
            try {
                return store.get(key);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public byte @Nullable [] content(Key key) {
            try {
                return store.content(key);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public Marks marks() {
            return store.marks();
        }

        @Override
        public long count() {
            return store.count();
        }

        @Override
        public long losses() {
            return losses;
        }
    }
}
