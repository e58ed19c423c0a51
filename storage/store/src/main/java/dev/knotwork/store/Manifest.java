package dev.knotwork.store;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Format;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.Retirement;
import dev.knotwork.store.index.RunInfo;
import dev.knotwork.store.log.SegmentInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * One checkpoint. Bytes that the newest manifest does not name do not count, so nothing half-written is ever read.
 *
 * @param index the last Raft entry that it holds, or -1
 * @param end the log position after the last batch
 * @param clock the time of the last batch
 * @param indexedTo the runs cover the log up to this position. Opening indexes the rest again.
 * @param nextRunId no name that a checkpoint had is used again, since a peer may hold part of that file
 * @param retiredTo the log is retired up to this position
 * @param traceTo see {@link Retirement#traceTo}
 * @param segments oldest first
 * @param runs oldest first within each partition
 * @param forgottenTo the log is forgotten up to this position, which may lie inside the first segment
 */
record Manifest(
        long index,
        long end,
        long clock,
        long indexedTo,
        long nextRunId,
        long retiredTo,
        long traceTo,
        Marks marks,
        List<SegmentInfo> segments,
        List<RunInfo> runs,
        long forgottenTo) {
    /** Format 3 has another kind of filter in its runs, and lacks the two fields that opening it fills in. Format 4 has no shared files, and format 5 no time of mending. */
    static final byte VERSION = 6;

    // A segment's flags. Earlier builds never set the second, and take it for the first, which does no harm.
    private static final long NAMES = 1;
    private static final long PLAIN = 2;

    static final Manifest EMPTY = new Manifest(-1, 0, 0, 0, 0, 0, 0, Marks.NONE, List.of(), List.of(), 0);

    /** The same with one run in the place of another. The new one has the next id. */
    Manifest replacing(RunInfo old, RunInfo run) {
        List<RunInfo> changed =
                runs.stream().map(each -> each.equals(old) ? run : each).toList();
        return new Manifest(
                index, end, clock, indexedTo, run.id() + 1, retiredTo, traceTo, marks, segments, changed, forgottenTo);
    }

    byte[] encode() {
        int longs = 13 + 6 * segments.size() + 5 * runs.size();
        ByteBuffer out = ByteBuffer.allocate(1 + longs * Long.BYTES + 3 * Integer.BYTES);
        out.put(VERSION)
                .putLong(index)
                .putLong(end)
                .putLong(clock)
                .putLong(indexedTo)
                .putLong(nextRunId)
                .putLong(retiredTo)
                .putLong(traceTo);
        out.putLong(marks.ticket()).putLong(marks.retiredBefore());
        out.putLong(marks.epoch()).putLong(marks.sweptBefore()).putLong(marks.mendedAt());
        out.putInt(segments.size());
        for (SegmentInfo segment : segments) {
            out.putLong(segment.start()).putLong(segment.length());
            out.putLong(segment.count())
                    .putLong(segment.newest())
                    .putLong((segment.names() ? NAMES : 0) | (segment.plain() ? PLAIN : 0));
            out.putLong(segment.shared() ? 1 : 0);
        }
        out.putInt(runs.size());
        for (RunInfo run : runs) {
            out.putLong(run.id()).putLong(run.partition()).putLong(run.count()).putLong(run.oldest());
            out.putLong(run.outdated() ? 1 : 0);
        }
        out.putLong(forgottenTo);
        return out.putInt(Format.checksum(out, 0, out.position())).array();
    }

    private static SegmentInfo segment(ByteBuffer in, byte version) {
        long start = in.getLong();
        long length = in.getLong();
        long count = in.getLong();
        long newest = in.getLong();
        long flags = in.getLong();
        boolean shared = version > 4 && in.getLong() != 0;
        return new SegmentInfo(start, length, count, newest, (flags & NAMES) != 0, (flags & PLAIN) != 0, shared);
    }

    static Manifest read(Path file) throws IOException {
        return decode(file, Files.readAllBytes(file));
    }

    static Manifest decode(Path file, byte[] bytes) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int length = bytes.length - Integer.BYTES;
        if (length < 1 || in.getInt(length) != Format.checksum(in, 0, length)) {
            throw new CorruptStoreException(file + " is damaged");
        }
        byte version = in.get();
        if (version < 3 || version > VERSION) {
            Format.requireVersion(version, VERSION, file);
        }
        return new Manifest(
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                new Marks(in.getLong(), in.getLong(), in.getLong(), in.getLong(), version > 5 ? in.getLong() : 0),
                Stream.generate(() -> segment(in, version)).limit(in.getInt()).toList(),
                Stream.generate(() -> new RunInfo(
                                in.getLong(),
                                (int) in.getLong(),
                                in.getLong(),
                                in.getLong(),
                                version == 3 || in.getLong() != 0))
                        .limit(in.getInt())
                        .toList(),
                version == 3 ? 0 : in.getLong());
    }
}
