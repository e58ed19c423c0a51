package dev.knotwork.protocol;

import dev.knotwork.protocol.RecordPart.Series;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes one {@link RecordPart}. The content that its calls name is held for as long as it is reachable. */
public final class RecordPartWriter {
    private final long first;
    private final WireWriter out = new WireWriter(0);
    private final Map<Map.Entry<Key, String>, Series> all = new HashMap<>();
    private final Set<Key> names = new LinkedHashSet<>();
    private @Nullable Series current;
    private @Nullable Template template;
    private int nextIndex;
    private int size;

    /** @param first the number of its first call */
    public RecordPartWriter(long first) {
        this.first = first;
    }

    /** The arguments must never change. */
    public void add(Key bundle, String routine, byte[] arguments, byte[] outcome) {
        Series series = choose(bundle, routine);
        byte[] last = series.last;
        int mismatch = Arrays.mismatch(last, arguments);
        int head = mismatch < 0 ? arguments.length : mismatch;
        int tail = 0;
        for (int most = Math.min(last.length, arguments.length - head);
                tail < most && last[last.length - 1 - tail] == arguments[arguments.length - 1 - tail]; ) {
            tail++;
        }
        out.tag(RecordPart.CALL);
        out.number(head);
        out.number(tail);
        out.number(arguments.length - head - tail);
        out.append(arguments, head, arguments.length - tail);
        series.last = arguments;
        hold(Envelope.names(arguments));
        end(outcome);
    }

    /** Adds the call that has this index in a range. */
    @SuppressWarnings("ReferenceEquality") // Each span has a template of its own.
    public void add(Key bundle, String routine, Template range, int index, byte[] outcome) {
        choose(bundle, routine);
        if (range == template && index == nextIndex) {
            out.tag(RecordPart.NEXT);
        } else {
            template = range;
            out.tag(RecordPart.RANGE);
            out.bytes(range.before());
            out.bytes(range.after());
            out.fixedInteger(index);
            hold(range.names());
        }
        nextIndex = index + 1;
        end(outcome);
    }

    private Series choose(Key bundle, String routine) {
        if (current != null && current.routine.equals(routine) && current.bundle.equals(bundle)) {
            return current;
        }
        Series series = all.get(Map.entry(bundle, routine));
        if (series == null) {
            series = new Series(all.size(), bundle, routine);
            all.put(Map.entry(bundle, routine), series);
            out.tag(RecordPart.NEW_ROUTINE);
            out.key(bundle);
            out.text(routine);
            hold(List.of(new Key(bundle.high(), bundle.low())));
        } else {
            out.tag(RecordPart.ROUTINE);
            out.number(series.index);
        }
        current = series;
        return series;
    }

    private void end(byte[] outcome) {
        out.bytes(outcome);
        hold(Envelope.names(outcome));
        size++;
    }

    private void hold(List<Key> keys) {
        for (int i = 0; i < keys.size(); i++) {
            if (names.add(keys.get(i))) {
                HeldNames.hold(keys.get(i));
            }
        }
    }

    public long first() {
        return first;
    }

    /** The number after that of its last call. */
    public long end() {
        return first + size;
    }

    public int bytes() {
        return out.size();
    }

    public List<Key> names() {
        return List.copyOf(names);
    }

    /** The whole part. */
    public InputStream open(long run, List<RecordPart.Earlier> earlier) {
        return new SequenceInputStream(
                new ByteArrayInputStream(RecordPart.header(run, first, size, earlier)),
                new ByteArrayInputStream(out.array(), 0, out.size()));
    }
}
