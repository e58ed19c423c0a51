package dev.knotwork.store.forget;

import static java.util.Objects.requireNonNull;

import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.store.index.Index;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Signpost;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies {@link Directive}s, and knows which part of the log is retired. Only the store's writer changes it. */
public final class Retirement {
    private static final int KEPT_BATCH_BYTES = 1024 * 1024;

    /** Appends a batch to the log, and indexes it. */
    public interface Writer {
        void append(Frame batch) throws IOException;
    }

    private final StoreLocks guard;
    private final Log log;
    private final Index index;
    private final Writer writer;
    private volatile Marks marks;
    private volatile long end;
    private volatile long traceTo;

    public Retirement(StoreLocks guard, Log log, Index index, Writer writer, Marks marks, long end, long traceTo) {
        this.guard = guard;
        this.log = log;
        this.index = index;
        this.writer = writer;
        this.marks = marks;
        this.end = end;
        this.traceTo = traceTo;
    }

    public Marks marks() {
        return marks;
    }

    /** The log is retired from its floor up to this position. */
    public long end() {
        return end;
    }

    /** All from before the last fence, and a copy of all that is kept, lies before this position. */
    public long traceTo() {
        return traceTo;
    }

    /** How much of the log is retired, and not yet cut. */
    long retiredBytes() {
        long floor = log.floor();
        return end - floor;
    }

    boolean keepsFirstAnswers() {
        return Tickets.keepsFirstAnswers(marks.ticket());
    }

    /** Whether a record counts even while it is retired. */
    boolean stands(Key key, byte[] value) {
        return keepsFirstAnswers() && !Recomputable.is(value) && !key.equals(Key.ofContent(value));
    }

    /** The key's value, or else the stub of its {@link Signpost}, unless those count as absent. The caller holds the guard. */
    public byte @Nullable [] find(Key key) throws IOException {
        byte[] value = valueOf(key);
        return value != null ? value : stubOf(key);
    }

    private byte @Nullable [] stubOf(Key key) throws IOException {
        Key beside = Signpost.beside(key);
        byte[] signpost = valueOf(beside);
        return signpost != null && Signpost.is(beside, signpost) ? Signpost.stubOf(signpost) : null;
    }

    private byte @Nullable [] valueOf(Key key) throws IOException {
        long retiredTo = end;
        byte[] live = lastRecord(key, retiredTo);
        // A cut waits for readers, so a first answer that is copied meanwhile is still among the retired.
        return live == null ? standing(key, retiredTo) : Tombstone.is(key, live) ? null : live;
    }

    /** The chunk of content with this key, retired or not. The caller holds the guard. */
    public byte @Nullable [] content(Key key) throws IOException {
        byte[] value = lastRecord(key, log.floor());
        return value != null && key.equals(Key.ofContent(value)) ? value : null;
    }

    /** What a reader of the key would get, be it a result or content. */
    byte @Nullable [] readable(Key key) throws IOException {
        guard.beginRead();
        try {
            byte[] value = find(key);
            return value != null ? value : content(key);
        } finally {
            guard.endRead();
        }
    }

    /** Whether a new record loses to an earlier one. A retired first answer lets only its own copy pass. For the writer. */
    public boolean beats(Key key, byte[] value) throws IOException {
        if (Signpost.is(key, value)) {
            return false;
        }
        byte[] live = lastRecord(key, end);
        if (Tombstone.is(key, value)) {
            return live != null && !mayBeFollowed(key, live);
        } else if (live != null) {
            return !Tombstone.is(key, live);
        }
        byte[] first = standing(key, end);
        return first != null ? !Arrays.equals(first, value) : stubOf(key) != null;
    }

    /** The index gives any of a key's records, which for most values is the only one. */
    private byte @Nullable [] lastRecord(Key key, long from) throws IOException {
        byte[] value = index.find(key, from);
        return value != null && mayBeFollowed(key, value) ? index.findNewest(key, from, log.end()) : value;
    }

    private static boolean mayBeFollowed(Key key, byte[] value) {
        return Tombstone.is(key, value)
                || Signpost.is(key, value)
                || !Content.namedBy(value).isEmpty();
    }

    private byte @Nullable [] standing(Key key, long retiredTo) throws IOException {
        byte[] value =
                keepsFirstAnswers() && log.floor() < retiredTo ? index.findNewest(key, log.floor(), retiredTo) : null;
        return value != null && stands(key, value) ? value : null;
    }

    public void apply(Frame entry) throws IOException {
        Directive directive = Directive.of(entry);
        Marks old = marks;
        long ticket = directive.ticket();
        long time = directive.time();
        if (directive.kind() == Frame.Kind.START_AFRESH) {
            startAfresh(time);
        } else if (directive.kind() == Frame.Kind.TRIM) {
            end = Math.max(end, log.firstSince(time));
            log.forgetBefore(time);
        } else if (directive.kind() == Frame.Kind.RETIRE && ticket > old.ticket() && time >= old.retiredBefore()) {
            // Nothing that is saved later may count as retired, whatever the clock of its leader.
            log.raiseClock(time);
            if (time > old.retiredBefore()) {
                end = log.firstSince(time);
            }
            log.expectCutAt(end);
            // The copies that a sweep made may be among what was lost.
            marks = new Marks(
                    ticket, time, old.epoch(), Tickets.isInDoubt(ticket) ? 0 : old.sweptBefore(), old.mendedAt());
        } else if (ticket == old.ticket()) {
            switch (directive.kind()) {
                case FENCE -> {
                    traceTo = log.end();
                    marks = new Marks(ticket, old.retiredBefore(), ticket, old.sweptBefore(), old.mendedAt());
                }
                case KEEP -> keep(directive.keys(), time);
                case CUT -> {
                    log.forgetBefore(Math.min(time, old.retiredBefore()));
                    long swept = Math.max(old.sweptBefore(), directive.sweptBefore());
                    marks = new Marks(ticket, old.retiredBefore(), old.epoch(), swept, old.mendedAt());
                }
                case MENDED ->
                    marks = new Marks(
                            ticket,
                            old.retiredBefore(),
                            old.epoch(),
                            old.sweptBefore(),
                            Math.max(time, old.mendedAt() + 1));
                default -> {}
            }
        }
    }

    private void startAfresh(long mendedAt) throws IOException {
        if (mendedAt != marks.mendedAt()) {
            end = log.end();
            traceTo = log.end();
            log.forgetAll();
            marks = new Marks(0, 0, 0, 0, mendedAt);
        }
    }

    /**
     * Whether the key is retired, and has no copy that the trace will meet. A copy that a run has written since the fence
     * is not enough, since the run may not have written what that copy names.
     */
    boolean needsKeeping(Key key) throws IOException {
        return toKeep(key) != null;
    }

    /** The value that keeping the key would copy, if it {@linkplain #needsKeeping needs that}. */
    byte @Nullable [] toKeep(Key key) throws IOException {
        guard.beginRead();
        try {
            return index.find(key, end, traceTo) == null ? index.find(key, log.floor(), end) : null;
        } finally {
            guard.endRead();
        }
    }

    /** Whether the key has a record that is not retired. */
    boolean isLive(Key key) throws IOException {
        guard.beginRead();
        try {
            return index.find(key, end) != null;
        } finally {
            guard.endRead();
        }
    }

    private void keep(List<Key> keys, long time) throws IOException {
        boolean any = false;
        ResultBatch copies = new ResultBatch();
        for (Key key : keys.stream().distinct().toList()) {
            if (!needsKeeping(key)) {
                continue;
            }
            any = true;
            if (!isLive(key)) {
                copies.add(key, requireNonNull(index.findNewest(key, log.floor(), end)));
            }
            if (copies.bytes() >= KEPT_BATCH_BYTES) {
                writer.append(copies.finishFrame(time));
            }
        }
        writer.append(copies.finishFrame(time));
        if (any) {
            traceTo = log.end();
        }
    }
}
