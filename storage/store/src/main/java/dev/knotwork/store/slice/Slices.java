package dev.knotwork.store.slice;

import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.Mirror;
import dev.knotwork.store.forget.Retirement;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.Records;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * One store's part in copying a slice of its keys, as the source or as the copy. The source goes on saving and
 * forgetting meanwhile.
 *
 * <p>The copy keeps no cursor. Each batch arrives with its original time, and times never fall along a log, so a copy
 * lacks only what is as new as its newest batch. It takes every record that the source has, also a second for one key, and
 * leaves out only {@link Repeats}.
 *
 * <p>Forgetting is a cut by time too. The source's marks are therefore sent at the place in the log where what is retired
 * ends. Any sooner, and a retired result would arrive after them and count as new. What the source has cut goes before
 * anything else, since a copy that was away may never hear the marks under which it was cut.
 *
 * <p>A source that has lost data serves again only after a mending, and may then save other values for what it lost. So a
 * copy starts afresh after each. That never empties one that is complete: its source has the new number of stripes, and
 * so cannot be mended until the copy is in use.
 */
public final class Slices {
    /** With one more value of the largest size, an entry stays within what Raft takes. */
    private static final int ENTRY_BYTES = ResultBatch.MAX_VALUE_BYTES / 2;

    /** Fewer than Raft lets be under way at once. */
    private static final int MAX_ENTRIES = 2000;

    private final Log log;
    private final Retirement retirement;

    /**
     * What a copy lacks of the keys of one shard among so many.
     *
     * @param oldest the time of its oldest batch
     * @param since it has all that was saved before this time
     * @param position it has all that lies before this place in the source's log
     */
    public record Request(int shard, int shards, long oldest, long since, long position, Marks marks) {}

    /**
     * @param entries for the copy to apply, in order
     * @param next the position to ask for once they are applied
     * @param bytesLeft how much of the source's log was yet to read
     */
    public record Page(List<byte[]> entries, long next, long bytesLeft) {}

    public Slices(Log log, Retirement retirement) {
        this.log = log;
        this.retirement = retirement;
    }

    /** @param position that which the last page gave, or 0 if it is not known */
    public Request request(int shard, int shards, long position) throws IOException {
        Marks marks = retirement.marks();
        long since = log.infos().stream().mapToLong(SegmentInfo::newest).reduce(marks.retiredBefore(), Math::max);
        return new Request(shard, shards, oldest().orElse(Long.MAX_VALUE), since, position, marks);
    }

    /** @param readBytes about how much of the log to read */
    public Page page(Request request, long readBytes) throws IOException {
        while (true) {
            Marks marks = retirement.marks();
            long ticket = request.marks().ticket();
            if (isMendedSince(request.marks(), marks)) {
                return new Page(List.of(Mirror.startAfresh(marks)), 0, Math.max(1, log.end() - log.floor()));
            } else if (request.marks().inDoubt()
                    && !marks.inDoubt()
                    && ticket != marks.ticket()
                    && ticket != marks.epoch()) {
                // Its ticket is its own, and would make it ignore this store's forgettings.
                throw new IOException("the copy may have lost data. Stop the new machines, empty their folders, and"
                        + " start them again");
            }
            Page page = read(request, readBytes, marks);
            // Otherwise a forgetting has moved on, and the page may hold batches from both sides of it.
            if (marks.equals(retirement.marks())) {
                return page;
            }
        }
    }

    /** A source that has just lost data may have lost its last mending too. The copy keeps what it has until the next. */
    private static boolean isMendedSince(Marks copy, Marks source) {
        boolean mayServe = source.ticket() > 0 && !source.inDoubt();
        return mayServe ? source.mendedAt() != copy.mendedAt() : source.mendedAt() > copy.mendedAt();
    }

    private Page read(Request request, long readBytes, Marks marks) throws IOException {
        boolean marksAreDue = !marks.equals(request.marks());
        List<byte[]> entries = new ArrayList<>();
        long cutBefore = Math.min(oldest().orElse(Long.MAX_VALUE), marks.retiredBefore());
        if (request.oldest() < cutBefore) {
            entries.add(Mirror.trim(cutBefore));
        }
        ResultBatch batch = new ResultBatch();
        long end = log.end();
        long start = Math.max(Math.max(request.position(), log.floor()), firstFileSince(request.since(), end));
        try (LogReader reader = log.reader(start)) {
            while (reader.position() - start < readBytes && entries.size() < MAX_ENTRIES) {
                Frame frame = reader.next();
                if (marksAreDue && (frame == null || frame.time() >= marks.retiredBefore())) {
                    entries.addAll(Mirror.of(marks));
                    marksAreDue = false;
                }
                if (frame == null) {
                    return new Page(entries, reader.position(), 0);
                } else if (frame.time() >= request.since()) {
                    select(frame, request, batch, entries);
                }
            }
            return new Page(entries, reader.position(), Math.max(1, end - reader.position()));
        }
    }

    private static void select(Frame frame, Request request, ResultBatch batch, List<byte[]> entries) {
        ByteBuffer body = frame.body();
        for (int at = 0; at < body.limit(); at += Records.size(body, at)) {
            Key key = Records.key(body, at);
            if (key.shard(request.shards()) == request.shard()) {
                if (batch.bytes() >= ENTRY_BYTES) {
                    entries.add(batch.finishCopy(frame.time()));
                }
                batch.add(key, Records.value(body, at));
            }
        }
        if (batch.bytes() > Frame.HEADER_BYTES) {
            entries.add(batch.finishCopy(frame.time()));
        }
    }

    private long firstFileSince(long time, long end) {
        return log.infos().stream()
                .filter(file -> file.newest() >= time)
                .mapToLong(SegmentInfo::start)
                .reduce(end, Math::min);
    }

    private OptionalLong oldest() throws IOException {
        try (LogReader reader = log.reader(log.floor())) {
            Frame first = reader.next();
            return first == null ? OptionalLong.empty() : OptionalLong.of(first.time());
        }
    }
}
