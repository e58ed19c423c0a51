package dev.knotwork.worker.call;

import dev.knotwork.code.ahead.EarlyResults;
import dev.knotwork.code.ahead.Lookahead;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.ItemRows;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.core.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The plain calls that a strand has started before reaching them. They go to the scheduler as the items of a {@code map}
 * do, so they keep to its window and can be stolen.
 */
final class EarlyCalls extends Lookahead<Key, EarlyCalls.Early> {
    private static final int MOST_IN_AN_OFFER = Rows.MOST;

    private final UserStrand strand;
    private final Function caller;
    private final MapItems group;
    private final EarlyResults results = new EarlyResults();
    private @Nullable Offer made;

    private boolean anyWithdrawn;

    /** It doubles, so that the first calls leave at once and later ones in batches. */
    private int offerSize = 4;

    private EarlyCalls(UserStrand strand, Function caller) {
        super(caller.forecast, false);
        this.strand = strand;
        this.caller = caller;
        group = new MapItems.Requested(strand.frame);
    }

    /** The call that the strand has now reached, if it was started early. */
    static @Nullable Early reached(UserStrand strand, Key key) {
        EarlyCalls calls = strand.early;
        return calls == null || calls.group.frame != strand.frame ? null : calls.reached(key);
    }

    /** The strand has asked for a call, which it had not foreseen, and slots are idle. */
    static void beforeWaiting(UserStrand strand) {
        Function caller = strand.function;
        if (caller == null) {
            return;
        }
        if (strand.early == null) {
            strand.early = new EarlyCalls(strand, caller);
        }
        if (strand.early.group.frame == strand.frame) {
            strand.early.beforeWaiting(strand.holdsLock());
        }
    }

    static boolean mayLookFurther(UserStrand strand) {
        EarlyCalls calls = strand.early;
        return calls != null && calls.group.frame == strand.frame && calls.mayLookFurther() && !strand.holdsLock();
    }

    @Override
    protected Early prepare(Routine routine, @Nullable Object[] arguments) {
        Function function = strand.callee(routine);
        Arguments passed = routine.signature().pass(arguments);
        return new Early(strand, function, function.keyOf(passed, strand), passed, results);
    }

    @Override
    protected Key keyOf(Early call) {
        return call.key;
    }

    @Override
    protected boolean start(Early call) {
        Outcome known = call.function.recall(call.key);
        if (known != null) {
            call.answer(known);
        }
        if (known != null || strand.frame.depth() >= Heap.MAX_DEPTH) {
            return false;
        }
        if (made == null) {
            made = new Offer(group.frame);
        }
        if (made.add(call) >= offerSize) {
            offerSize = Math.min(MOST_IN_AN_OFFER, 2 * offerSize);
            flush();
        }
        return true;
    }

    @Override
    protected void withdraw(Early call) {
        call.isWithdrawn = true;
        anyWithdrawn |= call.outcome.empty() == null;
    }

    @Override
    protected void flush() {
        if (anyWithdrawn) {
            anyWithdrawn = false;
            strand.post(scheduler -> scheduler.withdrawn(group.frame));
        }
        Offer rows = made;
        if (rows != null) {
            made = null;
            strand.post(scheduler -> scheduler.offer(group, rows, List.of()));
        }
    }

    @Override
    protected long bytesOf(Early call) {
        return call.arguments.length;
    }

    @Override
    protected EarlyResults.Slot<?> slotOf(Early call) {
        return call.outcome;
    }

    @Override
    protected @Nullable Object resultOf(Early call) throws Throwable {
        Outcome outcome = call.outcome.peek();
        return outcome == null || Outcomes.needsArguments(outcome.bytes) ? PENDING : call.function.peek(outcome);
    }

    @Override
    protected void notice(String message) {
        caller.dispatcher.notice(message);
    }

    /** Some of the calls, as rows. */
    private static final class Offer extends ItemRows {
        private static final int EXPECTED = 4;

        /** By item. */
        private final List<@Nullable Early> calls = new ArrayList<>(EXPECTED);

        Offer(Attempt frame) {
            super(frame, EXPECTED);
        }

        /** Returns how many it now has. */
        int add(Early call) {
            calls.add(call);
            return 1 + add(calls.size() - 1, call.function, call.key, call.arguments);
        }

        /** An answered call would keep its outcome for as long as any of the others is open. */
        private Early takeCall(int item) {
            return Objects.requireNonNull(calls.set(item, null));
        }

        @Override
        protected Request request(int row, int item, Callee callee, Key key, byte[] arguments) {
            return takeCall(item);
        }

        @Override
        protected void put(int row, int item, Outcome value) {
            takeCall(item).answer(value);
        }

        @Override
        protected void ended(int count) {}

        @Override
        protected boolean isEarly() {
            return true;
        }

        @Override
        protected boolean isNeeded(int item) {
            return Objects.requireNonNull(calls.get(item)).isNeeded();
        }

        @Override
        protected boolean isDue(int item) {
            return false;
        }

        @Override
        protected long prefetchToPut(int item) {
            Early call = calls.get(item);
            return call == null || call.isReached ? 0 : call.outcome.getClass().getModifiers();
        }
    }

    /** Once the strand has reached it, the strand's own request takes its place. */
    static final class Early extends Request {
        private final Function function;

        private final EarlyResults.Slot<Outcome> outcome;
        private volatile boolean isReached;
        private volatile boolean isWithdrawn;

        private Early(UserStrand strand, Function function, Key key, Arguments passed, EarlyResults results) {
            super(strand.frame, function, key, passed.bytes());
            this.function = function;
            outcome = results.new Slot<>();
        }

        /** Its outcome, or null if the strand must ask as usual. A failure is never saved, and may have come of starting early. */
        @Nullable
        Outcome take() {
            Outcome known = outcome.take();
            isReached = true;
            return known == null || Outcomes.isFailure(known.bytes) ? null : known;
        }

        @Override
        protected Waiter waiter() {
            return Waiter.NOBODY;
        }

        @Override
        protected boolean isNeeded() {
            return !isReached && !isWithdrawn;
        }

        @Override
        protected boolean isWithdrawn() {
            return isWithdrawn;
        }

        /** The strand counts the request when it reaches it. */
        @Override
        protected boolean isCounted() {
            return false;
        }

        @Override
        protected boolean isEarly() {
            return true;
        }

        /** The strand calls this too, with what it has waited for, since its loop may repeat the call. */
        @Override
        protected void answer(Outcome answer) {
            if (isReached && Outcomes.isFailure(answer.bytes)) {
                return;
            }
            outcome.offer(answer, answer.bytes.length);
        }
    }
}
