package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import dev.knotwork.values.content.ChunkStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring {@link RecordedCall}s, stored as one piece of content: a header, and the entries that a {@link
 * RecordPartWriter} has made. It names the code and content that its calls need. Nothing names it, so it is forgotten with
 * the results of its time. Damaged bytes give a {@link WireException}.
 *
 * @param earlier some of the parts before it, oldest first. The oldest of those lists more.
 */
public record RecordPart(long first, int size, List<Earlier> earlier, byte[] bytes, int start)
        implements Iterable<RecordedCall> {
    /** @param high with {@code low}, the key of a part that may have been forgotten */
    public record Earlier(long first, long high, long low) {}

    private static final int FORMAT = 1;

    /** The kinds of entry. These two choose the routine of the calls that follow. */
    static final int NEW_ROUTINE = 0;

    static final int ROUTINE = 1;

    /** A call whose arguments begin and end like those of its routine's last such entry. */
    static final int CALL = 2;

    /** The first call of a range, and each one after it. */
    static final int RANGE = 3;

    static final int NEXT = 4;

    /** @param run makes it new content, whose age is its own */
    public static byte[] header(long run, long first, int size, List<Earlier> earlier) {
        WireWriter out = new WireWriter(0);
        out.tag(FORMAT);
        out.fixed(run);
        out.number(first);
        out.number(size);
        out.number(earlier.size());
        for (Earlier part : earlier) {
            out.number(part.first);
            out.fixed(part.high);
            out.fixed(part.low);
        }
        return out.toArray();
    }

    public static RecordPart parse(byte[] bytes) {
        WireReader in = new WireReader(bytes, 0, bytes.length);
        require(in.tag() == FORMAT);
        in.fixed();
        long first = in.number();
        int size = in.count();
        List<Earlier> earlier = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            earlier.add(new Earlier(in.number(), in.fixed(), in.fixed()));
            require(earlier.getLast().first >= 0 && earlier.getLast().first < first);
        }
        require(first >= 0 && first + size >= 0);
        return new RecordPart(first, size, earlier, bytes, in.position());
    }

    /** The number after that of its last call. */
    public long end() {
        return first + size;
    }

    @Override
    public Iterator<RecordedCall> iterator() {
        return new Reader();
    }

    private static void require(boolean isSound) {
        if (!isSound) {
            throw new WireException("a run's record does not add up");
        }
    }

    /** A routine, with the arguments of its last {@link #CALL}. */
    static final class Series {
        final int index;
        final Key bundle;
        final String routine;
        byte[] last = {};

        Series(int index, Key bundle, String routine) {
            this.index = index;
            this.bundle = bundle;
            this.routine = routine;
        }
    }

    private final class Reader implements Iterator<RecordedCall> {
        private final WireReader in = new WireReader(bytes, start, bytes.length);
        private final List<Series> all = new ArrayList<>();
        private int current = -1;
        private @Nullable Template template;
        private int index;
        private long number = first;

        @Override
        public boolean hasNext() {
            return number < end();
        }

        @Override
        public RecordedCall next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            int kind = in.tag();
            if (kind == NEW_ROUTINE) {
                current = all.size();
                all.add(new Series(current, in.key(), in.text()));
                kind = in.tag();
            } else if (kind == ROUTINE) {
                current = in.below(all.size());
                kind = in.tag();
            }
            require(current >= 0);
            Series series = all.get(current);
            byte[] arguments = kind == CALL ? readChanges(series) : readIndex(kind);
            return new RecordedCall(number++, series.bundle, series.routine, arguments, in.bytes());
        }

        private byte[] readIndex(int kind) {
            if (kind == RANGE) {
                template = new Template(in.bytes(), in.bytes());
                index = in.fixedInteger();
            } else if (kind != NEXT || template == null) {
                throw new WireException("a run's record has an unknown entry");
            }
            return template.with(index++);
        }

        private byte[] readChanges(Series series) {
            byte[] last = series.last;
            int head = in.below(last.length + 1);
            int tail = in.below(last.length + 1);
            int middle = in.skipBytes();
            require(head + middle + tail <= ChunkStore.MAX_BYTES);
            byte[] arguments = new byte[head + middle + tail];
            System.arraycopy(last, 0, arguments, 0, head);
            System.arraycopy(bytes, in.position() - middle, arguments, head, middle);
            System.arraycopy(last, last.length - tail, arguments, head + middle, tail);
            series.last = arguments;
            return arguments;
        }
    }
}
