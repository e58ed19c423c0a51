package dev.knotwork.store.forget;

import dev.knotwork.store.forget.ShardOrder.Place;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.Records;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Goes through the records that name content in a stretch of the log. It passes over the files that hold none. */
final class Tracer {
    interface Visitor {
        /** Returns how many names the page has by now. */
        int visit(Key key, byte[] value, long position) throws IOException;
    }

    /** @param last it came to the end of the stretch */
    record Stop(Place next, boolean last) {}

    private final Visitor visitor;
    private final int mostNames;
    private long bytesLeft;
    private int names;

    /** A page ends at the first record after this many bytes, or this many names. */
    Tracer(long bytes, int mostNames, Visitor visitor) {
        this.visitor = visitor;
        this.bytesLeft = bytes;
        this.mostNames = mostNames;
    }

    Stop page(Log log, Predicate<SegmentInfo> files, Place from, long to) throws IOException {
        for (SegmentInfo segment : log.infos()) {
            if (!segment.names() || !files.test(segment) || segment.end() <= from.batch()) {
                continue;
            }
            try (LogReader reader = log.reader(Math.max(from.batch(), segment.start()))) {
                for (Frame batch;
                        reader.position() < Math.min(to, segment.end()) && (batch = reader.next()) != null; ) {
                    long position = reader.position() - batch.size();
                    int offset = read(batch, position, position == from.batch() ? from.offset() : 0);
                    if (offset < batch.body().limit()) {
                        return new Stop(new Place(position, offset), false);
                    }
                }
            }
        }
        return new Stop(from.batch() < to ? new Place(to, 0) : from, true);
    }

    /** Returns the offset of the first record that the page had no room for. */
    private int read(Frame batch, long position, int from) throws IOException {
        ByteBuffer body = batch.body();
        int at = from;
        for (; at < body.limit() && bytesLeft > 0 && names < mostNames; at += Records.size(body, at)) {
            if (batch.kind() == Frame.Kind.NAMING_RESULTS) {
                names = visitor.visit(Records.key(body, at), Records.value(body, at), position);
            }
            bytesLeft -= Records.size(body, at);
        }
        return at;
    }
}
