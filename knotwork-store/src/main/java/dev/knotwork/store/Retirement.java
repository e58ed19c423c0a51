package dev.knotwork.store;

import static java.util.Objects.requireNonNull;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.List;

/** Applies {@link Directive}s, and knows which part of the log is retired. Only the store's writer changes it. */
final class Retirement {
    private static final int KEPT_BATCH_BYTES = 1024 * 1024;

    /** Appends a batch to the log, and indexes it. */
    interface Writer {
        void append(Frame batch) throws IOException;
    }

    private final Log log;
    private final Index index;
    private final Writer writer;
    private volatile Marks marks;
    private volatile long end;
    private volatile long traceTo;

    Retirement(Log log, Index index, Writer writer, Manifest manifest) {
        this.log = log;
        this.index = index;
        this.writer = writer;
        marks = manifest.marks();
        end = manifest.retiredTo();
        traceTo = manifest.traceTo();
    }

    Marks marks() {
        return marks;
    }

    /** The log is retired from its floor up to this position. */
    long end() {
        return end;
    }

    /** All from before the last fence, and a copy of all that is kept, lies before this position. */
    long traceTo() {
        return traceTo;
    }

    void apply(Directive directive) throws IOException {
        Marks old = marks;
        long ticket = directive.ticket();
        long time = directive.time();
        if (directive.kind() == Frame.Kind.RETIRE && ticket > old.ticket() && time >= old.retiredBefore()) {
            // Nothing that is saved later may count as retired, whatever the clock of its leader.
            log.raiseClock(time);
            end = log.firstSince(time);
            marks = new Marks(ticket, time, old.epoch(), old.sweptBefore());
        } else if (ticket == old.ticket()) {
            switch (directive.kind()) {
                case FENCE -> {
                    traceTo = log.end();
                    marks = new Marks(ticket, old.retiredBefore(), ticket, old.sweptBefore());
                }
                case KEEP -> keep(directive.keys());
                case CUT -> {
                    log.forgetBefore(Math.min(time, old.retiredBefore()));
                    long swept = Math.max(old.sweptBefore(), directive.sweptBefore());
                    marks = new Marks(ticket, old.retiredBefore(), old.epoch(), swept);
                }
                default -> {}
            }
        }
    }

    /**
     * Whether the key is retired, and has no copy that the trace will meet. A copy that a run has written since the fence
     * is not enough, since the run may not have written what that copy names. For a reader or the writer.
     */
    boolean needsKeeping(Key key) throws IOException {
        return index.find(key, end, traceTo) == null && index.find(key, log.floor(), end) != null;
    }

    private void keep(List<Key> keys) throws IOException {
        boolean any = false;
        Batch copies = new Batch();
        for (Key key : keys.stream().distinct().toList()) {
            if (!needsKeeping(key)) {
                continue;
            }
            any = true;
            if (index.find(key, end) == null) {
                copies.add(key, requireNonNull(index.find(key, log.floor())));
            }
            if (copies.bytes() >= KEPT_BATCH_BYTES) {
                writer.append(copies.finishFrame(log.clock()));
            }
        }
        writer.append(copies.finishFrame(log.clock()));
        if (any) {
            traceTo = log.end();
        }
    }
}
