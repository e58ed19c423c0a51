package dev.knotwork.store.log;

import static java.util.Objects.requireNonNull;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.values.DiskReserve;
import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results, in the order they were applied. It holds no record that lost, so all that is in it is true. Times never
 * fall along it, so forgetting by age cuts off its start. Its records and positions are the same on every replica.
 *
 * <p>Nearly every entry goes into it unchanged, and the replicated log has synced those bytes already. So the store takes
 * that log's file for its own, by a hard link, and writes nothing. Only committed entries are applied, so what the store
 * names of the file is never taken back. A file is shared whole or not at all. If it turns out to hold anything else,
 * such as a record that lost, the part before is copied and the rest is written as it comes. So no disk is wasted, and at
 * worst the results are written twice.
 */
public final class Log implements Closeable {
    /** Receives the results of a {@link #scan}. */
    public interface Visitor {
        /**
         * @param savedMillis the time by which the result is forgotten
         * @return whether to go on
         */
        boolean visit(Key key, byte[] value, long savedMillis) throws IOException;
    }

    /** An index entry has 48 bits for a position. */
    public static final long POSITION_LIMIT = 1L << 48;

    // A record's size is known only from its head. Most fit in a first read of this size, from memory or from a file.
    private static final int FIRST_COPY_BYTES = 32;
    private static final int FIRST_READ_BYTES = 512;

    private static final int LARGE_RECORD_BYTES = 2 << 10;
    private static final int MOST_FIRST_READ_BYTES = 40 << 10;

    private final Folder folder;
    private final StoreLocks guard;
    private final long segmentBytes;
    private final long rewrittenBytes;
    private final Tail tail;
    private final OpenSegments files;
    private volatile List<Segment> segments = List.of();
    private volatile long floor;
    private volatile long end;
    private long clock;

    /** A segment that starts before this position takes no more batches. It only saves room, so it is not stored. */
    private long closedBefore;

    /** The replicated log's name for the file that was shared last, since the store was opened. */
    private @Nullable Path lastShared;

    /** It is empty until {@link #load}. */
    public Log(Folder folder, StoreLocks guard, Limits limits, long end, long clock) {
        this.folder = folder;
        this.guard = guard;
        this.end = end;
        this.clock = clock;
        segmentBytes = DiskReserve.fileBytes(folder.dir(), limits.segmentBytes());
        rewrittenBytes = limits.rewrittenBytes();
        files = new OpenSegments(limits.openSegments());
        floor = end;
        tail = new Tail(limits.tailBytes(), end);
    }

    /** Opens the files. If it fails, {@link #close} releases those that it did open. */
    public void load(List<SegmentInfo> infos, long forgottenTo) throws IOException {
        List<Segment> opened = new ArrayList<>();
        try {
            for (SegmentInfo info : infos) {
                if (!opened.isEmpty()) {
                    opened.getLast().close();
                }
                opened.add(Segment.open(folder, info));
                floor = Math.max(forgottenTo, Math.min(floor, info.start()));
            }
        } finally {
            segments = List.copyOf(opened);
        }
    }

    private void add(Segment segment) {
        if (!segments.isEmpty()) {
            segments.getLast().seal();
        }
        segments = Stream.concat(segments.stream(), Stream.of(segment)).toList();
    }

    /** All before this position is forgotten. */
    public long floor() {
        return floor;
    }

    public long end() {
        return end;
    }

    public long clock() {
        return clock;
    }

    /** No later batch is dated before this time. */
    public void raiseClock(long time) {
        clock = Math.max(clock, time);
    }

    public List<SegmentInfo> infos() {
        return segments.stream().map(Segment::info).toList();
    }

    /** @param source where the frame lies as an entry, if it does */
    public void append(Frame frame, @Nullable SyncedEntry source) throws IOException {
        if (end + frame.size() > POSITION_LIMIT) {
            throw new IOException("This shard has saved 256 TiB in its life, which is the most that it can");
        }
        if (source == null || !frame.padded() || frame.time() < clock || !share(source)) {
            endSharing();
            if (segments.isEmpty()
                    || isLastShared()
                    || segments.getLast().info().start() < closedBefore
                    || segments.getLast().info().length() >= segmentBytes) {
                add(Segment.create(folder, end));
            }
        }
        // A new leader's clock may be behind the last one's.
        raiseClock(frame.time());
        Frame stamped = frame.withTime(clock);
        segments.getLast().append(stamped);
        tail.append(stamped.header(end));
        tail.append(stamped.body());
        end = segments.getLast().info().end();
    }

    /** Returns whether the last segment is now a shared file in which this entry comes next. */
    private boolean share(SyncedEntry source) throws IOException {
        long before = source.offset() - Frame.PADDING_BYTES;
        if (before == 0) {
            endSharing();
            add(Segment.share(folder, end, source.file()));
            lastShared = source.file();
        }
        return isLastShared()
                && source.file().equals(lastShared)
                && segments.getLast().info().length() == before;
    }

    private boolean isLastShared() {
        return !segments.isEmpty() && segments.getLast().info().shared();
    }

    /**
     * Copies the last segment if its file is shared and holds more than that. One from before the store was opened is
     * always copied, since a later sync of that file may have failed, and harmed the block that they have in common.
     */
    private void endSharing() throws IOException {
        if (!isLastShared()) {
            return;
        }
        Segment last = segments.getLast();
        if (lastShared == null || Files.size(last.file()) != last.info().length()) {
            List<Segment> changed = new ArrayList<>(segments);
            changed.set(changed.size() - 1, copy(Math.max(floor, last.info().start()), end));
            guard.swap(() -> segments = List.copyOf(changed));
            drop(last);
        }
    }

    private void drop(Segment segment) throws IOException {
        segment.close();
        files.close(segment.file());
        folder.retire(segment.file());
    }

    /** The value at a position where the index has this key's hash, or null if another key with that hash is there. */
    public byte @Nullable [] value(long position, Key key) throws IOException {
        ByteBuffer record = read(position, FIRST_COPY_BYTES);
        int size = Records.size(record, 0);
        if (size > record.limit()) {
            record = read(position, size);
        }
        if (!Records.isSound(record) || Records.hash(record, 0) != Hashes.of(key)) {
            throw new CorruptStoreException("The record at log position " + position + " in "
                    + segmentAt(position).file() + " is damaged");
        }
        return Records.key(record, 0).equals(key) ? Records.value(record, 0) : null;
    }

    /** Whether reading the record at this position needs no system call. */
    public boolean isInMemory(long position) {
        return tail.holds(position);
    }

    /** Whether it lies among large records, which soon outgrow the machine's cache, and is no longer in memory here. */
    public boolean mayNeedDisk(long position) {
        return !tail.holds(position) && segmentAt(position).info().meanRecordBytes() >= LARGE_RECORD_BYTES;
    }

    /** Starts the cache misses of reading these records, together. A negative position stands for none. */
    public void prefetch(long[] positions) {
        long sum = 0;
        for (long position : positions) {
            sum += tail.prefetch(position);
        }
        Prefetch.keep(sum);
    }

    private ByteBuffer read(long position, int length) throws IOException {
        ByteBuffer bytes = tail.read(position, length);
        if (bytes != null) {
            return bytes;
        }
        Segment segment = segmentAt(position);
        // Among large records, a second read would be a second wait for the disk.
        long usual = length == FIRST_COPY_BYTES ? segment.info().meanRecordBytes() : 0;
        int likely = usual < LARGE_RECORD_BYTES ? 0 : (int) Math.min(usual + usual / 8, MOST_FIRST_READ_BYTES);
        return segment.read(files, position, Math.max(length, Math.max(likely, FIRST_READ_BYTES)));
    }

    Segment segmentAt(long position) {
        List<Segment> all = segments;
        int low = 0;
        for (int high = all.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (all.get(middle).info().start() <= position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return all.get(low);
    }

    public LogReader reader(long from) {
        return new LogReader(this, guard, from);
    }

    /** Visits the results, retired or not, oldest first, up to the last that was applied before this call. */
    public void scan(Visitor visitor) throws IOException {
        try (LogReader reader = reader(floor)) {
            for (Frame batch = reader.next(); batch != null; batch = reader.next()) {
                ByteBuffer body = batch.body();
                for (int at = 0; at < body.limit(); at += Records.size(body, at)) {
                    if (!visitor.visit(Records.key(body, at), Records.value(body, at), batch.time())) {
                        return;
                    }
                }
            }
        }
    }

    /** Reads from the first segment that has a batch of this time or later. */
    private LogReader readerNear(long time) {
        long last = end;
        return reader(infos().stream()
                .filter(info -> info.newest() >= time)
                .mapToLong(SegmentInfo::start)
                .findFirst()
                .orElse(last));
    }

    /** The position of the first batch of this time or later, or else the end. For the writer. */
    public long firstSince(long time) throws IOException {
        try (LogReader reader = readerNear(time)) {
            for (Frame frame = reader.next(); frame != null; frame = reader.next()) {
                if (frame.time() >= time) {
                    return reader.position() - frame.size();
                }
            }
        }
        return end;
    }

    /**
     * Says that a cut is coming at this position, so that later batches stay out of the file that it falls in. Otherwise
     * the copies of what is kept could make the rest of that file too long to rewrite, and nothing in it would be freed.
     */
    public void expectCutAt(long position) {
        closedBefore = position;
    }

    /**
     * Drops all batches before this time. The rest of the segment that the cut falls in is rewritten only if it is short,
     * since applying waits meanwhile. Otherwise the start of that file stays on disk until a later cut.
     */
    public void forgetBefore(long time) throws IOException {
        long cut = firstSince(time);
        List<Segment> kept = new ArrayList<>();
        List<Segment> dropped = new ArrayList<>();
        for (Segment segment : segments) {
            SegmentInfo info = segment.info();
            if (cut <= info.start()) {
                kept.add(segment);
            } else if (cut >= info.end()) {
                dropped.add(segment);
            } else if (info.end() - cut <= rewrittenBytes) {
                kept.add(copy(cut, info.end()));
                dropped.add(segment);
            } else {
                segment.uncount(count(info.start(), cut));
                kept.add(segment);
            }
        }
        if (kept.size() > 1) {
            kept.getFirst().seal();
        }
        guard.swap(() -> {
            segments = List.copyOf(kept);
            floor = cut;
        });
        for (Segment segment : dropped) {
            drop(segment);
        }
    }

    /** Drops every batch. Those that follow may be of any time. */
    public void forgetAll() throws IOException {
        forgetBefore(Long.MAX_VALUE);
        clock = 0;
    }

    /** How many records that are not forgotten lie between two positions. */
    private long count(long from, long to) throws IOException {
        long count = 0;
        try (LogReader reader = reader(Math.max(from, floor))) {
            while (reader.position() < to) {
                count += requireNonNull(reader.next()).count();
            }
        }
        return count;
    }

    private Segment copy(long from, long to) throws IOException {
        Segment copy = Segment.create(folder, from);
        try (LogReader reader = reader(from)) {
            while (reader.position() < to) {
                copy.append(requireNonNull(reader.next()));
            }
            return copy;
        } catch (IOException e) {
            copy.close();
            throw e;
        }
    }

    /** Any thread may call it. */
    public void sync() throws IOException {
        for (Segment segment : segments) {
            segment.sync();
        }
    }

    @Override
    public void close() throws IOException {
        tail.close();
        files.close();
        for (Segment segment : segments) {
            segment.close();
        }
    }
}
