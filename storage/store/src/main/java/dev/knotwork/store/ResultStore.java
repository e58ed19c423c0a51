package dev.knotwork.store;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.FailedSyncException;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.base.StoreFiles;
import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.Retirement;
import dev.knotwork.store.index.FirstWinsFilter;
import dev.knotwork.store.index.Index;
import dev.knotwork.store.index.Merger;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.store.log.SyncedEntry;
import dev.knotwork.store.slice.MovedKeys;
import dev.knotwork.store.slice.Repeats;
import dev.knotwork.store.slice.Slices;
import dev.knotwork.values.Key;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's write-once map from keys to values, on one coordinator. Replicas that apply the same entries give the
 * same answers. It is durable only as of a {@link #checkpoint}, since the Raft log has whatever came later.
 *
 * <p>{@link #apply} and {@link #checkpoint} take turns. Any thread may call the rest meanwhile. Damage is
 * reported as a {@link CorruptStoreException}, never as a value or as absence. After a failed write, all later writes
 * fail. After {@link #close}, calls throw {@link java.nio.channels.ClosedChannelException}. Interrupt a thread in here
 * only to close, since that closes files that all threads share.
 */
public final class ResultStore implements Closeable {
    /** The first bytes of a file in the folder. They do not change while the file exists. */
    public record Part(Path file, long length) {}

    private final StoreLocks guard = new StoreLocks();
    private final Folder folder;
    private final Checkpoints checkpoints;
    private final Log log;
    private final Index index;
    private final FirstWinsFilter sieve;
    private final Repeats repeats;
    private final FirstWinsFilter copySieve;
    private final Retirement retirement;
    private final Merger merger;
    private final Background merging;
    private final Background syncing;
    private final long openedAt;
    private long applied;
    private long syncRequestedAt;
    private volatile boolean forgotten;
    private volatile @Nullable Throwable failure;

    private ResultStore(Folder folder, Checkpoints checkpoints, Limits limits, Manifest manifest) {
        this.folder = folder;
        this.checkpoints = checkpoints;
        log = new Log(folder, guard, limits, manifest.end(), manifest.clock());
        index = new Index(guard, limits, log, manifest.indexedTo());
        retirement = new Retirement(
                guard,
                log,
                index,
                batch -> save(batch, null),
                manifest.marks(),
                manifest.retiredTo(),
                manifest.traceTo());
        sieve = new FirstWinsFilter(index, retirement::beats);
        repeats = new Repeats(log, index);
        copySieve = new FirstWinsFilter(index, repeats::contains);
        merger = new Merger(folder, guard, log, index, manifest.nextRunId(), limits);
        merging = new Background("store-merge", this::merge, this::fail);
        syncing = new Background("store-sync", log::sync, this::fail);
        openedAt = manifest.index();
        applied = openedAt;
    }

    /**
     * Opens the folder's last checkpoint, or a new store if it has none.
     *
     * <p>The first two budgets are all the memory that it takes, however much it holds. They lie outside the heap, and are
     * taken as needed.
     *
     * @param recentBytes for the newest results and their index, at least 1 MiB
     * @param filterBytes for the filters of older results, which are 2 bytes each
     * @param mappedBytes how much of the other filters the page cache can be expected to hold. The rest are read from disk.
     */
    public static ResultStore open(Path dir, long recentBytes, long filterBytes, long mappedBytes) throws IOException {
        return open(dir, Limits.forMemory(recentBytes, filterBytes, mappedBytes));
    }

    /** The same, with no filter mapped. */
    public static ResultStore open(Path dir, long recentBytes, long filterBytes) throws IOException {
        return open(dir, recentBytes, filterBytes, 0);
    }

    /** The same, with one size for both budgets. */
    public static ResultStore open(Path dir, long bytes) throws IOException {
        return open(dir, bytes, bytes);
    }

    static ResultStore open(Path dir, Limits limits) throws IOException {
        Folder folder = new Folder(dir);
        Checkpoints checkpoints = new Checkpoints(folder);
        Manifest manifest = checkpoints.recover();
        ResultStore store = new ResultStore(folder, checkpoints, limits, manifest);
        try {
            store.write(() -> store.load(manifest));
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    private List<Key> load(Manifest manifest) throws IOException {
        log.load(manifest.segments(), manifest.forgottenTo());
        index.load(folder, manifest.runs());
        try (LogReader reader = log.reader(manifest.indexedTo())) {
            for (Frame batch = reader.next(); batch != null; batch = reader.next()) {
                long position = reader.position() - batch.size();
                makeRoom(batch, position);
                index.add(batch, position);
            }
        }
        if (!manifest.runs().isEmpty()) {
            merging.request();
        }
        return List.of();
    }

    /**
     * Whether an error of the store shows that this copy has lost data, by proven damage or by a failed sync. After any
     * other error, such as a full disk, too many open files or another release's format, its files are sound.
     */
    public static boolean isLoss(Throwable error) {
        return error instanceof CorruptStoreException || error instanceof FailedSyncException;
    }

    /** The index of the last entry that the store held when it was opened, or -1. */
    public long openedAt() {
        return openedAt;
    }

    /** The key's value, or null if it has none or that is being forgotten. */
    public byte @Nullable [] get(Key key) throws IOException {
        return read(() -> retirement.find(key));
    }

    /** The chunk of content with this key, retired or not, or null if there is none. */
    public byte @Nullable [] content(Key key) throws IOException {
        return read(() -> retirement.content(key));
    }

    public Marks marks() {
        return retirement.marks();
    }

    /** Tests a few dozen keys against the tables and filters, with their cache misses overlapping. It reads no values. */
    public Sighting screen(List<Key> keys) throws IOException {
        Objects.checkIndex(keys.size(), Sighting.MOST_KEYS + 1);
        long[] hashes = new long[keys.size()];
        Arrays.setAll(hashes, i -> Hashes.of(keys.get(i)));
        return read(() -> index.sight(hashes));
    }

    /**
     * Applies an entry from {@link ResultBatch} or {@link Forget}. The buffer is neither changed nor kept.
     *
     * @param entryIndex greater than that of any entry or checkpoint before
     * @return the key of each record that lost to an earlier value, which {@link #get} gives
     */
    public List<Key> apply(long entryIndex, ByteBuffer entry) throws IOException {
        return apply(entryIndex, entry, null);
    }

    /** The same, where the store may keep the entry's file in place of writing the results again. */
    public List<Key> apply(long entryIndex, ByteBuffer entry, @Nullable SyncedEntry source) throws IOException {
        return apply(entryIndex, entry, source, false);
    }

    /** @param allWin whether another replica has applied this entry and no record lost. None is then searched for here. */
    public List<Key> apply(long entryIndex, ByteBuffer entry, @Nullable SyncedEntry source, boolean allWin)
            throws IOException {
        requireAtLeast(entryIndex, applied + 1);
        return write(() -> {
            Frame frame = Frame.read(entry.slice(), Frame.IN_ENTRY);
            applied = entryIndex;
            return switch (frame.kind()) {
                case RESULTS, NAMING_RESULTS -> allWin ? saveWinners(frame, source) : save(frame, source);
                case COPY -> saveCopy(Frame.read(frame.body(), Frame.IN_ENTRY));
                case RETIRE, FENCE, KEEP, CUT, MENDED, START_AFRESH, TRIM -> follow(frame);
            };
        });
    }

    private List<Key> follow(Frame directive) throws IOException {
        long floor = log.floor();
        long retiredTo = retirement.end();
        retirement.apply(directive);
        if (retirement.end() > retiredTo) {
            forgotten = true;
        }
        if (directive.kind() == Frame.Kind.CUT || log.floor() > floor) {
            forgotten = true;
            merging.request();
            syncing.request();
        }
        return List.of();
    }

    private List<Key> save(Frame batch, @Nullable SyncedEntry source) throws IOException {
        return save(batch, sieve, source);
    }

    private List<Key> saveCopy(Frame batch) throws IOException {
        repeats.expect(batch.time());
        return save(batch, copySieve, null);
    }

    private List<Key> save(Frame batch, FirstWinsFilter filter, @Nullable SyncedEntry source) throws IOException {
        long position = log.end();
        makeRoom(batch, position);
        FirstWinsFilter.Sifted sifted = filter.sift(batch, position);
        append(sifted.winners(), sifted.lost().isEmpty() ? source : null);
        return sifted.lost();
    }

    private List<Key> saveWinners(Frame batch, @Nullable SyncedEntry source) throws IOException {
        long position = log.end();
        makeRoom(batch, position);
        index.add(batch, position);
        append(batch, source);
        return List.of();
    }

    private void append(Frame winners, @Nullable SyncedEntry source) throws IOException {
        long position = log.end();
        if (winners.count() > 0) {
            log.append(winners, source);
        }
        if (position - syncRequestedAt >= StoreFiles.SYNC_BYTES) {
            syncRequestedAt = position;
            syncing.request();
        }
    }

    private void makeRoom(Frame batch, long position) throws IOException {
        if (index.isFull(batch.count(), position)) {
            guard.await(() -> !index.isSpilling() || failure != null);
            requireSound();
            index.startSpill(position);
            merging.request();
        }
        index.reserve(batch.count());
    }

    /**
     * Makes all that is applied durable, as of this index. Most of the data was synced in the background already.
     *
     * @return what another member must copy into an empty folder to open the same state. The files stay until the
     *     next checkpoint.
     */
    public List<Part> checkpoint(long entryIndex) throws IOException {
        requireAtLeast(entryIndex, applied);
        return write(() -> {
            applied = entryIndex;
            log.sync();
            List<Part> parts = checkpoints.commit(new Manifest(
                    entryIndex,
                    log.end(),
                    log.clock(),
                    index.indexedTo(),
                    merger.nextRunId(),
                    retirement.end(),
                    retirement.traceTo(),
                    marks(),
                    log.infos(),
                    index.infos(),
                    log.floor()));
            forgotten = false;
            merging.request();
            return parts;
        });
    }

    /**
     * What carries out the orders of a {@link Forgetting}, while this replica leads.
     *
     * @param stepBytes about how much of the log one order reads
     */
    public Forget forget(Forget.Leader leader, InstantSource calendar, long stepBytes) {
        return new Forget(retirement, log, leader, calendar, stepBytes);
    }

    /** How many bytes are free on its disk. */
    public long room() throws IOException {
        return Files.getFileStore(folder.dir()).getUsableSpace();
    }

    public Slices slices() {
        return new Slices(log, retirement);
    }

    public MovedKeys movedKeys(Predicate<Key> isOwn, Executor reader) {
        return new MovedKeys(log, isOwn, reader);
    }

    Log log() {
        return log;
    }

    /** Whether files of retired or forgotten results need a checkpoint before they can go. */
    public boolean wantsCheckpoint() {
        return forgotten;
    }

    /** How many results it holds. Those that are retired count until they are cut. */
    public long count() {
        return log.infos().stream().mapToLong(SegmentInfo::count).sum();
    }

    private void merge() throws IOException {
        requireSound();
        merger.run();
    }

    private interface Step<T extends @Nullable Object> {
        T take() throws IOException;
    }

    /** The JVM reports a mapped page that cannot be read as an {@link InternalError}, shortly after the access. */
    private <T extends @Nullable Object> T take(Step<T> step) throws IOException {
        try {
            return step.take();
        } catch (InternalError e) {
            throw new IOException("Cannot read the index in " + folder.dir(), e);
        }
    }

    private <T extends @Nullable Object> T read(Step<T> search) throws IOException {
        guard.beginRead();
        try {
            return take(search);
        } finally {
            guard.endRead();
        }
    }

    private <T> T write(Step<T> change) throws IOException {
        guard.beginWrite();
        try {
            requireSound();
            return take(change);
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
            throw e;
        } finally {
            guard.endWrite();
        }
    }

    private static void requireAtLeast(long entryIndex, long least) {
        if (entryIndex < least) {
            throw new IllegalArgumentException("Index " + entryIndex + " is out of order: the least is " + least);
        }
    }

    private void fail(Throwable cause) {
        // Lost data must not hide behind an earlier, milder error such as a full disk.
        if (failure == null || (isLoss(cause) && !isLoss(failure))) {
            failure = cause;
        }
        guard.wakeWriter();
    }

    private void requireSound() throws IOException {
        Throwable cause = failure;
        if (cause instanceof IOException known) {
            throw known;
        } else if (cause != null) {
            throw new IOException("The store has failed", cause);
        }
    }

    /** Closes it without a checkpoint. */
    @Override
    public void close() throws IOException {
        if (guard.close()) {
            try (log;
                    index;
                    merger) {
                merging.close();
                syncing.close();
            }
        }
    }
}
