package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyTable;
import dev.knotwork.values.Prefetch;
import dev.knotwork.worker.core.Call.State;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes {@link Rows} along the usual way of a short call: it is claimed, granted, run, committed and saved, and only its
 * own item wants it. When anything else happens to a row, or anybody asks for its {@link Call} or its parent's requests, it
 * is <em>expanded</em> into those objects, in the state that it is in. So the rest of the scheduler need not know of rows.
 */
final class RowCalls {
    /** Deeper calls may be part of an endless recursion, which is watched call by call. */
    private static final int DEEPEST = 60;

    private static final int LOOK_AHEAD = 32;

    private final RowTable table = new RowTable();
    private final KeyTable<Call> calls;
    private final Outbox outbox;
    private final Isolation isolation;
    private final Copies copies;
    private final int[] guesses = new int[MessageBatch.CAPACITY];

    /** Only a {@link Call} can time a round trip, so now and then one takes a row's place. */
    private long timeAt;

    RowCalls(KeyTable<Call> calls, Outbox outbox, Isolation isolation, Copies copies) {
        this.calls = calls;
        this.outbox = outbox;
        this.isolation = isolation;
        this.copies = copies;
    }

    int size() {
        return table.size();
    }

    List<Rows> all() {
        return table.all();
    }

    /** Claims up to so many of the next rows, and returns how many. It stops at one that must be opened as a request. */
    int open(Rows rows, int most) {
        Attempt parent = rows.frame;
        Run run = parent.run;
        int first = rows.next;
        int end = first + Math.min(most, rows.unopened());
        if (!mayHaveRows(parent) || !rows.isNeeded(rows.item(end - 1)) || isTimeToTime()) {
            return 0;
        }
        Callee callee = null;
        long mostAsking = 0;
        for (int row = first; row < end; row = ++rows.next) {
            if (row % LOOK_AHEAD == 0) {
                prefetchToOpen(rows, row);
            }
            if (rows.callee(row) != callee) {
                callee = rows.callee(row);
                mostAsking = suitsRows(callee) ? run.starter.mostAsking(callee) : 0;
            }
            if (run.asking >= mostAsking || isKnown(rows, row)) {
                break;
            }
            claim(rows, row);
        }
        return rows.next - first;
    }

    private boolean mayHaveRows(Attempt parent) {
        return !parent.closed
                && parent.endless == null
                && parent.lineage == null
                && parent.depth < DEEPEST
                && !parent.run.lattice.includes(parent)
                && !parent.run.lost.hasNamed();
    }

    private boolean suitsRows(Callee callee) {
        return NextCalls.isTooShortToName(callee, outbox.now)
                && !callee.acceptsFirstAnswer()
                && !isolation.covers(callee);
    }

    private boolean isTimeToTime() {
        boolean isTime = outbox.now >= timeAt;
        timeAt = isTime ? outbox.now + outbox.roundTrip : timeAt;
        return isTime;
    }

    private void prefetchToOpen(Rows rows, int from) {
        long sum = 0;
        for (int row = from; row < Math.min(rows.end, from + LOOK_AHEAD); row++) {
            sum += table.prefetch(rows.low(row)) + calls.prefetch(rows.low(row));
        }
        Prefetch.keep(sum);
    }

    private boolean isKnown(Rows rows, int row) {
        long high = rows.high(row);
        long low = rows.low(row);
        return table.find(high, low) != RowTable.NONE
                || calls.get(high, low) != null
                || rows.callee(row).recall(new Key(high, low)) != null;
    }

    private void claim(Rows rows, int row) {
        if (rows.open == 0) {
            rows.openedAt = outbox.now;
            rows.frame.add(rows);
        }
        rows.frame.activeAt = outbox.now;
        table.add(rows, row);
        rows.become(row, State.ASKED);
        if (outbox.claim(rows.high(row), rows.low(row), rows.frame.run, rows.callee(row).isLone())) {
            rows.wentInSection(row);
        }
    }

    /** Reads all that a batch's messages will need. Returns a bit for each that may be a plain grant or win of a row. */
    long beforeReceiving(MessageBatch batch) {
        long plain = table.size() == 0 ? 0 : batch.all(MessageBatch.GRANTED) | batch.all(MessageBatch.WON);
        long sum = 0;
        for (long left = plain; left != 0; left &= left - 1) {
            sum += table.prefetch(batch.low(Long.numberOfTrailingZeros(left)));
        }
        long ofRows = 0;
        int count = 0;
        for (long left = plain; left != 0; left &= left - 1) {
            int id = table.guess(batch.low(Long.numberOfTrailingZeros(left)));
            if (id != RowTable.NONE) {
                ofRows |= Long.lowestOneBit(left);
                guesses[count++] = id;
            }
        }
        for (int i = 0; i < count; i++) {
            sum += table.rowsOf(guesses[i]).prefetchRow(RowTable.rowOf(guesses[i]));
        }
        for (int i = 0; i < count; i++) {
            sum += table.rowsOf(guesses[i]).prefetchBeyond(RowTable.rowOf(guesses[i]));
        }
        Prefetch.keep(sum);
        return ofRows;
    }

    /** Takes a plain grant or win, and returns true, if it is a row's usual next step. */
    boolean received(MessageBatch batch, int index) {
        int id = table.find(batch.high(index), batch.low(index));
        if (id == RowTable.NONE) {
            return false;
        }
        Rows rows = table.rowsOf(id);
        int row = RowTable.rowOf(id);
        return batch.kind(index) == MessageBatch.WON ? won(rows, row, batch.checksum(index)) : granted(rows, row);
    }

    private boolean granted(Rows rows, int row) {
        Attempt parent = rows.frame;
        if (rows.state(row) != State.ASKED || !mayHaveRows(parent) || !suitsRows(rows.callee(row))) {
            return false;
        }
        Attempt frame = new Attempt(rows, row);
        frame.begin(copies);
        frame.descendFrom(parent, false);
        rows.setAttempt(row, frame);
        rows.become(row, State.HELD);
        parent.run.lane.start(frame, false);
        return true;
    }

    /**
     * Commits the result of a body, and returns true, if its call is still a row.
     *
     * @param outcome see {@link Attempt#rowOutcome}
     */
    boolean finish(Attempt frame, byte[] result, Outcome outcome) {
        Rows rows = frame.rows;
        int row = frame.row;
        if (rows == null || !rows.isRunBy(row, frame)) {
            return false;
        }
        frame.run.budget.use(-frame.bytes);
        frame.run.bodyEnded(frame);
        rows.setResult(row, result, KeyMessage.Won.checksumOf(result, 0, result.length), outcome);
        rows.become(row, State.COMMITTING);
        outbox.commit(rows.high(row), rows.low(row), result, rows.checksum(row), frame.run, rows.isInSection(row));
        return true;
    }

    private boolean won(Rows rows, int row, int checksum) {
        if (rows.state(row) != State.COMMITTING || checksum != rows.checksum(row)) {
            return false;
        }
        Run run = rows.frame.run;
        Callee callee = rows.callee(row);
        Outcome outcome = rows.outcome(row);
        run.saved(callee, outcome, rows.resultBytes(row));
        run.budget.use(-rows.bytes(row));
        callee.countUnanswered(run.lane, -1);
        rows.frame.activeAt = outbox.now;
        remove(rows, row);
        rows.clear(row);
        rows.answer(row, rows.item(row), outcome);
        return true;
    }

    private void remove(Rows rows, int row) {
        rows.become(row, State.GONE);
        table.remove(rows, row);
        if (rows.open == 0) {
            rows.frame.remove(rows);
        }
    }

    /** The call of a key that was a row until now, if it was. */
    @Nullable
    Call expand(Key key) {
        int id = table.size() == 0 ? RowTable.NONE : table.find(key.high(), key.low());
        return id == RowTable.NONE ? null : expand(table.rowsOf(id), RowTable.rowOf(id));
    }

    void expand(Predicate<Rows> chosen) {
        table.all().stream().filter(chosen).forEach(this::expand);
    }

    void expandInSections(Predicate<Key> chosen) {
        for (Rows rows : table.all()) {
            for (int row = 0; row < rows.next; row++) {
                if (rows.state(row) != State.GONE && rows.isInSection(row) && chosen.test(rows.key(row))) {
                    expand(rows, row);
                }
            }
        }
    }

    void expand(Rows rows) {
        for (int row = 0; rows.open > 0; row++) {
            if (rows.state(row) != State.GONE) {
                expand(rows, row);
            }
        }
    }

    /** Only the first that is open can be. */
    void expandIfDue(Rows rows) {
        int row = 0;
        while (rows.state(row) == State.GONE) {
            row++;
        }
        if (rows.isDue(rows.item(row))) {
            expand(rows, row);
        }
    }

    Call expand(Rows rows, int row) {
        State state = rows.state(row);
        Attempt frame = rows.attempt(row);
        byte[] result = state == State.COMMITTING ? rows.result(row) : null;
        remove(rows, row);
        Request request = rows.take(row);
        rows.frame.add(request);
        request.order = rows.order;
        Call call = new Call(request);
        call.inSection = rows.isInSection(row);
        calls.add(call);
        call.add(request);
        if (frame != null) {
            call.frame = frame;
            frame.belongTo(call);
        } else if (result != null) {
            call.setResult(result);
        }
        call.become(state, call.run);
        return call;
    }
}
