package dev.knotwork.store;

import dev.knotwork.values.Key;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The store's job done by RocksDB, for comparison. With -Dingest=true it takes only the old keys: recent ones wait in
 * a map, and enter as one sorted file at each checkpoint.
 */
final class RocksStore {
    private static final boolean INGEST = Boolean.getBoolean("ingest");

    static {
        RocksDB.loadLibrary();
    }

    private final Path dir;
    private final Options options;
    private final RocksDB db;
    // The Raft log is the write-ahead log.
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final Map<Key, byte[]> recent = new HashMap<>();

    private RocksStore(Path dir, long memoryBytes) throws RocksDBException {
        this.dir = dir;
        options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setWriteBufferSize(memoryBytes * 3 / 8)
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setMaxBackgroundJobs(3)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFilterPolicy(new BloomFilter(13))
                        .setBlockCache(new LRUCache(memoryBytes / 4)));
        db = RocksDB.open(options, dir.toString());
    }

    static RocksStore open(Path dir, long memoryBytes) throws IOException {
        return call(() -> new RocksStore(dir, memoryBytes));
    }

    byte[] get(Key key) throws IOException {
        byte[] value = recent.get(key);
        return value != null ? value : call(() -> db.get(bytes(key)));
    }

    List<byte[]> getAll(List<Key> keys) throws IOException {
        List<byte[]> values = call(
                () -> db.multiGetAsList(keys.stream().map(RocksStore::bytes).toList()));
        List<byte[]> all = new ArrayList<>();
        for (int i = 0; i < keys.size(); i++) {
            all.add(recent.getOrDefault(keys.get(i), values.get(i)));
        }
        return all;
    }

    /** It does not look for keys that come twice in one batch, which is in RocksDB's favour. */
    List<Key> apply(long unusedIndex, ByteBuffer entry) throws IOException {
        ByteBuffer body = Frame.read(entry.slice(), Frame.IN_ENTRY).body();
        List<Key> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        for (int at = 0; at < body.limit(); at += Records.size(body, at)) {
            keys.add(Records.key(body, at));
            values.add(Records.value(body, at));
        }
        List<byte[]> earlier = getAll(keys);
        return call(() -> {
            List<Key> lost = new ArrayList<>();
            try (WriteBatch batch = new WriteBatch()) {
                for (int i = 0; i < keys.size(); i++) {
                    if (earlier.get(i) != null) {
                        lost.add(keys.get(i));
                    } else if (INGEST) {
                        recent.put(keys.get(i), values.get(i));
                    } else {
                        batch.put(bytes(keys.get(i)), values.get(i));
                    }
                }
                db.write(unlogged, batch);
            }
            return lost;
        });
    }

    void checkpoint(long unusedIndex) throws IOException {
        call(() -> {
            if (!recent.isEmpty()) {
                ingest();
            }
            try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
                db.flush(flush);
            }
            return null;
        });
    }

    private void ingest() throws RocksDBException {
        String file = dir.resolve("incoming").toString();
        List<Map.Entry<Key, byte[]>> sorted = new ArrayList<>(recent.entrySet());
        sorted.sort(Comparator.comparingLong(entry -> entry.getKey().high() + Long.MIN_VALUE));
        try (EnvOptions env = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(env, options);
                IngestExternalFileOptions move = new IngestExternalFileOptions().setMoveFiles(true)) {
            writer.open(file);
            for (Map.Entry<Key, byte[]> entry : sorted) {
                writer.put(bytes(entry.getKey()), entry.getValue());
            }
            writer.finish();
            db.ingestExternalFile(List.of(file), move);
        }
        recent.clear();
    }

    long diskBytes() {
        return Stream.of(dir.toFile().listFiles()).mapToLong(File::length).sum();
    }

    void close() {
        db.close();
    }

    private static byte[] bytes(Key key) {
        return ByteBuffer.allocate(Key.BYTES)
                .putLong(key.high())
                .putLong(key.low())
                .array();
    }

    private interface Call<T> {
        T run() throws RocksDBException;
    }

    private static <T> T call(Call<T> call) throws IOException {
        try {
            return call.run();
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
    }
}
