package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.values.Prefetch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How the body of a row has ended in a small value. Its slot works out all that the scheduler needs, while that is in its cache. */
public class RowResult {
    final Attempt frame;
    final Rows rows;
    final int row;

    /** What the attempt counted for in the budget. */
    final int bytes;

    final boolean hasWaited;

    /** Whether the attempt may have calls that are unanswered. If not, it is closed already. */
    final boolean mayHaveCalls;

    /** As it is to be saved. */
    final byte[] result;

    final int checksum;

    /** What the row's caller is given if that is the result which the shard keeps. */
    final Outcome outcome;

    /** @param outcome what {@link #outcomeOf} gave */
    public RowResult(Attempt frame, byte[] result, Outcome outcome, boolean hasWaited) {
        this.frame = frame;
        this.result = result;
        this.outcome = outcome;
        this.hasWaited = hasWaited;
        rows = Objects.requireNonNull(frame.rows);
        row = frame.row;
        bytes = frame.bytes;
        checksum = KeyMessage.Won.checksumOf(result, 0, result.length);
        mayHaveCalls = frame.mayLeaveCalls();
        if (!mayHaveCalls) {
            frame.markClosed();
        }
    }

    /**
     * It is null unless the attempt began as a row, and its result is a small value that holds for its caller.
     *
     * @param bare what the body returned, before that was wrapped to be saved
     */
    public static @Nullable Outcome outcomeOf(Attempt frame, byte[] result, byte @Nullable [] bare) {
        return frame.rows == null ? null : Outcome.ifSmallValue(frame.key(), result, bare, frame.callee());
    }

    /** These two read what the scheduler will need, each one link further, and return any number made from that. */
    public final long prefetch() {
        return (long) rows.open + result.length;
    }

    public final long prefetchRow() {
        return rows.prefetch(row) + rows.prefetchOutcome(row) + Prefetch.lines(result);
    }
}
