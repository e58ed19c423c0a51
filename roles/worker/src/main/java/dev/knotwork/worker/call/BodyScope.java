package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.OutsideUse;
import dev.knotwork.code.inputs.Traversals;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Refusal;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.SharedCaches;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.runtime.TableHooks.Order;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a body under the guard. A refusal fails the call even if the body catches it, so nothing is saved. */
final class BodyScope extends Scope {
    private static final int PREFETCHED_ARGUMENTS = 2;

    private final Function function;
    private final StaticState program;
    private final Attempt frame;
    private final @Nullable Refusal strayBefore;
    private final @Nullable KnotworkException strayCallBefore;
    private final Object outsideUseBefore;

    /** It has been suspect for a while, and may be waiting for the thread that was refused. */
    volatile boolean isToStop;

    /** How it is to go through tables of arbitrary order, which an {@link OrderCheck} varies. */
    Order order = Order.USUAL;

    /** Whether Knotwork is encoding a call's arguments, which goes through their tables too. */
    boolean encoding;

    private @Nullable Traversals traversals;

    /** They are kept only for {@link #prefetch}. */
    @Nullable
    Object @Nullable [] arguments;

    BodyScope(Function function, Attempt frame) {
        super(Kind.FUNCTION, function.label());
        this.function = function;
        program = ((GuardedLoader) Objects.requireNonNull(function.dispatcher.loader)).staticState();
        this.frame = frame;
        strayBefore = program.lastStray();
        strayCallBefore = function.dispatcher.lastStray;
        outsideUseBefore = function.dispatcher.machine().outsideUse.lastByHelper();
    }

    /** Reads its arguments, which its code is likely to use again after a wait, and returns any number made from that. */
    long prefetch() {
        long sum = hasUsedThreads() ? 1 : 0;
        @Nullable Object[] values = arguments;
        for (int i = 0; values != null && i < Math.min(values.length, PREFETCHED_ARGUMENTS); i++) {
            sum += values[i] instanceof Record ? 1 : 0;
        }
        return sum;
    }

    /** The body whose own code, or whose lambda, this thread is running. */
    static @Nullable BodyScope running() {
        Scope scope = current();
        while (scope != null && scope.kind() == Kind.TRIAL) {
            scope = scope.outer();
        }
        return scope instanceof BodyScope body ? body : null;
    }

    @Override
    protected void refused() {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.disturb();
        }
    }

    /** Something of Knotwork's is about to be thrown through it, so it may cut short what its threads are doing. */
    void disturbed() {
        function.dispatcher.program.helperCaches.disturbed(this);
    }

    Traversals traversals() {
        if (traversals == null) {
            traversals = new Traversals(order);
        }
        return traversals;
    }

    /** Words for the table for which it needs an {@link OrderCheck}, if any. */
    @Nullable
    String tableToCheck() {
        return traversals == null ? null : traversals.first();
    }

    /**
     * A refusal that some thread other than a strand has met meanwhile, if that could be working for this body. Nothing
     * says whose it is, so the body is blamed only once it has run alone. Any thread may ask.
     */
    @Nullable
    Throwable stray() {
        if (refusal() != null || !(hasUsedThreads() || frame.usesCaches)) {
            return null;
        }
        Refusal write = program.lastStray();
        KnotworkException call = function.dispatcher.lastStray;
        return write != strayBefore ? write : call != strayCallBefore ? call : null;
    }

    /** Whether its arguments and code alone explain an exception. A function that accepts its first answer says that they do not. */
    boolean isOfData(UserStrand strand, Throwable thrown) {
        // The lambdas that it has waited for may have used threads too.
        boolean mayHaveHelpers = hasUsedThreads() || frame.usesCaches || strand.waits > 0;
        return strand.taint == null
                && !function.acceptsFirstAnswer()
                && !Outcomes.isCircumstance(thrown, true)
                && OutsideUse.hasNoPartIn(thrown, frame.inputsIfAny())
                && (!mayHaveHelpers
                        || outsideUseBefore.equals(
                                function.dispatcher.machine().outsideUse.lastByHelper()));
    }

    /** What the call ends in, given what its code threw. */
    @Nullable
    Throwable verdict(UserStrand strand, @Nullable Throwable thrown, byte[] arguments) {
        KnotworkException ofOutside = strand.takeRefusal();
        Throwable stray = strand.taint == null ? stray() : null;
        if (stray instanceof KnotworkException) {
            return strand.inherited(stray);
        }
        Refusal refusal = stray instanceof Refusal write ? write : refusal();
        if (refusal == null) {
            refusal = program.refusalBehind(thrown);
        }
        if (refusal == null) {
            refusal = SharedCaches.refusalOf(this, thrown != null);
        }
        if (refusal == null) {
            return ofOutside != null ? ofOutside : thrown;
        }
        String more = refusal.isLibrarys()
                ? function.dispatcher.program.survey(function.routine, String.valueOf(refusal.getMessage()), arguments)
                : "";
        return strand.inherited(new KnotworkException(refusal.getMessage() + more));
    }
}
