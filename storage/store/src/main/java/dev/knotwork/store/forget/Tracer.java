package dev.knotwork.store.forget;

import dev.knotwork.store.forget.ShardOrder.Page;
import dev.knotwork.store.forget.ShardOrder.Place;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.Records;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads the names of content out of a stretch of the log. It passes over the files that hold none. */
final class Tracer {
    private final Set<Key> names = new LinkedHashSet<>();
    private final Retirement retirement;
    private long bytesLeft;
    private final int mostNames;

    /** A page ends at the first record after this many bytes, or this many names. */
    Tracer(Retirement retirement, long bytes, int mostNames) {
        this.retirement = retirement;
        this.bytesLeft = bytes;
        this.mostNames = mostNames;
    }

    Page page(Log log, Place from, long to) throws IOException {
        for (SegmentInfo segment : log.infos()) {
            if (!segment.names() || segment.end() <= from.batch()) {
                continue;
            }
            try (LogReader reader = log.reader(Math.max(from.batch(), segment.start()))) {
                for (Frame batch;
                        reader.position() < Math.min(to, segment.end()) && (batch = reader.next()) != null; ) {
                    long position = reader.position() - batch.size();
                    int offset = read(batch, position < retirement.end(), position == from.batch() ? from.offset() : 0);
                    if (offset < batch.body().limit()) {
                        return new Page(List.copyOf(names), new Place(position, offset), false);
                    }
                }
            }
        }
        return new Page(List.copyOf(names), from.batch() < to ? new Place(to, 0) : from, true);
    }

    /** Returns the offset of the first record that the page had no room for. */
    private int read(Frame batch, boolean retired, int from) {
        ByteBuffer body = batch.body();
        int at = from;
        for (; at < body.limit() && bytesLeft > 0 && names.size() < mostNames; at += Records.size(body, at)) {
            if (batch.kind() == Frame.Kind.NAMING_RESULTS) {
                byte[] value = Records.value(body, at);
                if (!retired || retirement.stands(Records.key(body, at), value)) {
                    names.addAll(Content.namedBy(value));
                }
            }
            bytesLeft -= Records.size(body, at);
        }
        return at;
    }
}
