package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyTable;
import dev.knotwork.values.Prefetch;
import dev.knotwork.worker.core.Call.State;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes {@link Rows} along the usual way of a short call: it is claimed, granted, run, committed and saved, and only one
 * caller wants it. When anything else happens to a row, or anybody asks for its {@link Call} or its parent's requests, it
 * is <em>expanded</em> into those objects, in the state that it is in. So the rest of the scheduler need not know of rows.
 */
final class RowCalls {
    /** Deeper calls may be part of an endless recursion, which is watched call by call. */
    private static final int DEEPEST = 60;

    /** A row that waits keeps the arguments of those that were granted with it, which the budget no longer counts. */
    private static final int MOST_BYTES = 1024;

    private static final int LOOK_AHEAD = 32;

    private final RowTable table = new RowTable();
    private final KeyTable<Call> calls;
    private final Outbox outbox;
    private final Isolation isolation;
    private final CallCopies copies;
    private final int[] guesses = new int[MessageBatch.CAPACITY];

    /** Only a {@link Call} can time a round trip, so now and then one takes a row's place. */
    private long timeAt;

    /** What a batch has left to do at its end: grants to queue, with awaited ones second, and rows that have had answers. */
    private final @Nullable Grants[] gathered = new Grants[2];

    private @Nullable Rows answering;

    RowCalls(KeyTable<Call> calls, Outbox outbox, Isolation isolation, CallCopies copies) {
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
    int open(ItemRows rows, int most) {
        Attempt parent = rows.frame;
        int first = rows.next;
        int end = first + Math.min(most, rows.unopened());
        if (!mayHaveRows(parent)) {
            return 0;
        }
        int flags = rows.flagsToOpen();
        Callee callee = null;
        long mostAsking = 0;
        for (int row = first; row < end; row = ++rows.next) {
            if (row % LOOK_AHEAD == 0) {
                prefetchToOpen(rows, row);
            }
            if (rows.callee(row) != callee) {
                callee = rows.callee(row);
                mostAsking = suitsRows(callee) ? rows.run.starter.mostAsking(callee) : 0;
            }
            if (rows.run.asking >= mostAsking
                    || rows.bytes(row) > MOST_BYTES
                    || !rows.isNeeded(rows.item(row))
                    || isKnown(callee, rows.key(row))) {
                break;
            }
            rows.raise(row, flags);
            claim(rows, row);
            parent.activeAt = outbox.now;
        }
        return rows.next - first;
    }

    /** Claims the call that a frame needs now as a row, and returns true, unless it must be opened as a request. */
    boolean open(Request request) {
        Attempt parent = request.frame;
        WorkerRun run = parent.run;
        if (!request.mayBeRow()
                || !run.takesAskedRows()
                || parent.depth > Budget.SHALLOW
                || request.bytes > MOST_BYTES
                || parent.hasAskedRow()
                || !mayHaveRows(parent)
                || !request.isNeeded()
                || !suitsRows(request.callee)) {
            return false;
        }
        int id = table.find(request.key.high(), request.key.low());
        if (id != RowTable.NONE) {
            if (!(table.rowsOf(id) instanceof AskedRows rows && rows.join(RowTable.rowOf(id), request))) {
                return false;
            }
            run.joined(request.callee);
        } else if (isKnownAsObject(request.callee, request.key)) {
            return false;
        } else {
            AskedRows rows = run.rowsToAsk();
            claim(rows, rows.add(request));
        }
        parent.activeAt = outbox.now;
        return true;
    }

    private boolean mayHaveRows(Attempt parent) {
        boolean isTimeToTime = outbox.now >= timeAt;
        timeAt = isTimeToTime ? outbox.now + outbox.roundTrip : timeAt;
        return !isTimeToTime
                && !parent.closed
                && parent.endless == null
                && parent.lineage == null
                && parent.depth < DEEPEST
                && !parent.run.lattice.includes(parent);
    }

    private boolean suitsRows(Callee callee) {
        return NextCalls.isTooShortToName(callee, outbox.now)
                && !callee.acceptsFirstAnswer()
                && !isolation.covers(callee);
    }

    private void prefetchToOpen(ItemRows rows, int from) {
        long sum = 0;
        for (int row = from; row < Math.min(rows.end, from + LOOK_AHEAD); row++) {
            sum += table.prefetch(rows.low(row)) + calls.prefetch(rows.low(row));
        }
        for (int row = from; row < Math.min(rows.end, from + LOOK_AHEAD); row++) {
            sum += rows.callee(row).prefetchToOpen(rows.low(row)) + rows.prefetchToOpen(rows.item(row));
        }
        Prefetch.keep(sum);
    }

    /** Reads the place of a key's row, and returns any number made from that. */
    long prefetch(Key key) {
        return table.prefetch(key.low());
    }

    private boolean isKnown(Callee callee, Key key) {
        return table.find(key.high(), key.low()) != RowTable.NONE || isKnownAsObject(callee, key);
    }

    private boolean isKnownAsObject(Callee callee, Key key) {
        return calls.get(key) != null || callee.hasSince(key);
    }

    private void claim(Rows rows, int row) {
        if (rows.open == 0) {
            rows.openedAt = outbox.now;
            rows.setOpen(true);
        }
        table.add(rows, row);
        rows.become(row, State.ASKED);
        if (outbox.claim(
                rows.high(row), rows.low(row), rows.run, rows.callee(row).isLone())) {
            rows.raise(row, Rows.IN_SECTION);
        }
    }

    /** Reads all that a batch's messages will need. Returns a bit for each that may be about a row. */
    long beforeReceiving(MessageBatch batch) {
        long wins = batch.all(MessageBatch.WON) | batch.all(MessageBatch.SAVED) | batch.all(MessageBatch.OTHER_KEY);
        long plain = table.size() == 0 ? 0 : batch.all(MessageBatch.GRANTED) | wins;
        long sum = 0;
        for (long left = plain; left != 0; left &= left - 1) {
            sum += table.prefetch(batch.low(Long.numberOfTrailingZeros(left)));
        }
        long ofRows = 0;
        for (long left = plain; left != 0; left &= left - 1) {
            int index = Long.numberOfTrailingZeros(left);
            guesses[index] = table.guess(batch.low(index));
            ofRows |= guesses[index] == RowTable.NONE ? 0 : 1L << index;
        }
        for (long left = ofRows; left != 0; left &= left - 1) {
            sum += table.rowsOf(guesses[Long.numberOfTrailingZeros(left)]).prefetchArrays();
        }
        for (long left = ofRows; left != 0; left &= left - 1) {
            int id = guesses[Long.numberOfTrailingZeros(left)];
            sum += table.rowsOf(id).prefetch(RowTable.rowOf(id));
        }
        for (long left = ofRows & wins; left != 0; left &= left - 1) {
            int id = guesses[Long.numberOfTrailingZeros(left)];
            sum += prefetchToWin(table.rowsOf(id), RowTable.rowOf(id));
        }
        Prefetch.keep(sum);
        return ofRows;
    }

    private static long prefetchToWin(Rows rows, int row) {
        Callee callee = rows.callee(row);
        long sum = rows.prefetchOutcome(row) + rows.prefetchToAnswer(row);
        if (callee.isCaching()) {
            sum += callee.prefetch(rows.key(row))
                    + (rows.state(row) == State.COMMITTING ? rows.outcome(row).bytes.length : 0);
        }
        return sum;
    }

    /** Takes one of those messages, and returns true, if it is a row's usual next step. {@link #afterReceiving} must follow. */
    boolean received(MessageBatch batch, int index) {
        int id = table.find(batch.high(index), batch.low(index));
        if (id == RowTable.NONE) {
            return false;
        }
        Rows rows = table.rowsOf(id);
        int row = RowTable.rowOf(id);
        return switch (batch.kind(index)) {
            case MessageBatch.GRANTED -> granted(rows, row);
            case MessageBatch.WON -> won(rows, row, batch.checksum(index));
            default ->
                switch (batch.message(index)) {
                    case KeyMessage.Saved saved -> found(rows, row, saved.value());
                    case KeyMessage.Wait _ -> isElsewhere(rows, row);
                    default -> false;
                };
        };
    }

    /** Queues the grants, and tells of the answers, that have been gathered. */
    void afterReceiving() {
        queue(0);
        queue(1);
        answer(null);
    }

    private boolean granted(Rows rows, int row) {
        WorkerRun run = rows.run;
        if (rows.state(row) != State.ASKED || run.lost.isNamed(rows, row) || !suitsRows(rows.callee(row))) {
            return false;
        }
        int kind = rows.is(row, Rows.AWAITED) ? 1 : 0;
        Grants grants = gathered[kind];
        if (grants == null || grants.isFull() || grants.run != run) {
            queue(kind);
            grants = new Grants(run, copies.timesSetAside);
            gathered[kind] = grants;
        }
        rows.hold(row, grants);
        run.budget.began(rows.flags(row) & Rows.DEPTH_BITS, grants.bodyBytes);
        return true;
    }

    private void queue(int kind) {
        Grants grants = gathered[kind];
        if (grants != null) {
            gathered[kind] = null;
            grants.run.lane.start(grants, kind == 1);
        }
    }

    /** Commits the result of a body, and returns true, if its call is still a row. */
    boolean finish(RowResult ended) {
        Rows rows = ended.rows;
        int row = ended.row;
        if (rows.state(row) != State.HELD) {
            return false;
        }
        rows.run.budget.use(-ended.bytes);
        rows.run.bodyEnded(ended.hasWaited);
        rows.commit(row, ended);
        outbox.commit(
                rows.high(row), rows.low(row), ended.result, ended.checksum, rows.run, rows.is(row, Rows.IN_SECTION));
        return true;
    }

    private boolean won(Rows rows, int row, int checksum) {
        if (rows.state(row) != State.COMMITTING || checksum != rows.checksum(row)) {
            return false;
        }
        end(rows, row, rows.outcome(row), rows.resultBytes(row));
        return true;
    }

    private static boolean isElsewhere(Rows rows, int row) {
        if (rows.state(row) != State.ASKED || !rows.is(row, Rows.AWAITED)) {
            return false;
        }
        rows.run.askedInVain(rows.callee(row));
        rows.become(row, State.WAITING);
        return true;
    }

    private boolean found(Rows rows, int row, byte[] saved) {
        State state = rows.state(row);
        Outcome outcome = state == State.ASKED || state == State.WAITING
                ? Outcome.ifSmallValue(rows.key(row), saved, null, rows.callee(row))
                : null;
        if (outcome == null) {
            return false;
        }
        if (state == State.ASKED) {
            rows.run.askedInVain(rows.callee(row));
        }
        end(rows, row, outcome, saved.length);
        return true;
    }

    private void end(Rows rows, int row, Outcome outcome, int savedBytes) {
        WorkerRun run = rows.run;
        Callee callee = rows.callee(row);
        callee.rememberSmall(outcome);
        run.saved(savedBytes);
        run.budget.use(-rows.bytes(row));
        if (rows.is(row, Rows.COUNTED)) {
            callee.countUnanswered(run.lane, -1);
        }
        remove(rows, row);
        rows.clear(row);
        answer(rows);
        rows.answer(row, outcome);
    }

    private void answer(@Nullable Rows next) {
        if (answering != next) {
            if (answering != null) {
                answering.answered();
            }
            answering = next;
        }
    }

    private void remove(Rows rows, int row) {
        rows.become(row, State.GONE);
        table.remove(rows, row);
        if (rows.open == 0) {
            rows.setOpen(false);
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

    /**
     * Shows a visitor the rows from a number on, until it has seen about so many that are open.
     *
     * @return the number to go on from, which is 0 after the last
     */
    int visit(int from, int most, Consumer<Rows> visitor) {
        int number = from;
        for (int seen = 0; number < table.numbers() && seen < most; number++) {
            Rows rows = table.numbered(number);
            if (rows != null) {
                seen += rows.open;
                visitor.accept(rows);
            }
        }
        return number < table.numbers() ? number : 0;
    }

    void expandInSections(Predicate<Key> chosen) {
        for (Rows rows : table.all()) {
            for (int row = 0; row < rows.next; row++) {
                if (rows.isOpen(row) && rows.is(row, Rows.IN_SECTION) && chosen.test(rows.key(row))) {
                    expand(rows, row);
                }
            }
        }
    }

    void expand(Rows rows) {
        for (int row = 0; rows.open > 0; row++) {
            if (rows.isOpen(row)) {
                expand(rows, row);
            }
        }
    }

    /** Only the first that is open can be. */
    void expandIfDue(ItemRows rows) {
        int row = 0;
        while (!rows.isOpen(row)) {
            row++;
        }
        if (rows.isDue(rows.item(row))) {
            expand(rows, row);
        }
    }

    Call expand(Rows rows, int row) {
        State state = rows.state(row);
        if (state == State.HELD) {
            afterReceiving(); // Its grants take no more rows once they have attempts.
        }
        Attempt frame = state == State.HELD ? rows.attempt(row) : null;
        byte[] result = state == State.COMMITTING ? rows.result(row) : null;
        int since = rows.since(row);
        remove(rows, row);
        Request request = rows.expand(row);
        Call call = new Call(request);
        call.inSection = rows.is(row, Rows.IN_SECTION);
        calls.add(call);
        call.add(request);
        if (frame != null) {
            call.frame = frame;
            frame.belongTo(call);
        } else if (result != null) {
            call.setResult(result);
        }
        call.become(state, rows.run, since);
        rows.run.idleTimeWork.add(request, rows.openedAt);
        for (Request follower : rows.expandFollowers(row)) {
            call.add(follower);
            rows.run.idleTimeWork.add(follower, rows.openedAt);
        }
        return call;
    }
}
