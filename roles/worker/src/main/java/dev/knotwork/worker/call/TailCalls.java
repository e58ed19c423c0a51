package dev.knotwork.worker.call;

import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.ItemRows;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The calls that the items of one {@link Turn} end with. No thread waits for any of them. */
final class TailCalls extends ItemRows {
    private final BodyBranches branches;

    /** By row, the arguments that a result may hold objects of. It is null while there are none. */
    private @Nullable Arguments @Nullable [] passed;

    private int size;

    TailCalls(BodyBranches branches, int expected) {
        super(branches.frame, expected);
        this.branches = branches;
    }

    /** The row comes last, so that there is none if this runs out of memory or stack. */
    void add(int item, Function function, Key key, Arguments arguments) {
        if (arguments.mayBeNeeded()) {
            if (passed == null || size >= passed.length) {
                passed = passed == null ? new Arguments[size + 1] : Arrays.copyOf(passed, 2 * size);
            }
            passed[size] = arguments;
        }
        size = 1 + add(item, function, key, arguments.bytes());
    }

    @Override
    protected Request request(int row, int item, Callee callee, Key key, byte[] arguments) {
        return new Deferred(branches, item, callee, key, arguments, takePassed(row));
    }

    private @Nullable Arguments takePassed(int row) {
        if (passed == null || row >= passed.length) {
            return null;
        }
        Arguments taken = passed[row];
        passed[row] = null;
        return taken;
    }

    @Override
    protected void put(int row, int item, Outcome value) {
        var _ = takePassed(row);
        branches.put(item, value);
    }

    @Override
    protected void ended(int count) {
        branches.ended(count, 0);
    }

    @Override
    protected boolean isNeeded(int item) {
        return !branches.order.isWithdrawn(item);
    }

    @Override
    protected boolean isDue(int item) {
        return branches.order.isDue(item);
    }

    @Override
    protected long prefetchToPut(int item) {
        return branches.prefetchToEnd(item);
    }

    /** One such call that is no row. */
    static final class Deferred extends Request {
        private final BodyBranches branches;
        private final int item;
        private final @Nullable Arguments passed;

        Deferred(
                BodyBranches branches, int item, Callee callee, Key key, byte[] arguments, @Nullable Arguments passed) {
            super(branches.frame, callee, key, arguments);
            this.branches = branches;
            this.item = item;
            this.passed = passed != null && passed.mayBeNeeded() ? passed : null;
        }

        @Override
        protected Waiter waiter() {
            return Waiter.NOBODY;
        }

        @Override
        protected boolean takesValueAnywhere() {
            return true;
        }

        @Override
        protected long prefetch() {
            return branches.prefetchToEnd(item);
        }

        @Override
        protected boolean isWithdrawn() {
            return branches.order.isWithdrawn(item);
        }

        @Override
        protected @Nullable KeptCalls keeper() {
            return branches.order.keeper();
        }

        @Override
        protected boolean isDue() {
            return branches.order.isDue(item);
        }

        @Override
        protected boolean isAhead() {
            return true;
        }

        @Override
        protected void answer(Outcome outcome) {
            branches.answer(item, outcome, passed);
        }
    }
}
