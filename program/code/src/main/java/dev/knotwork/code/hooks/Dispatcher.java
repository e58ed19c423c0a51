package dev.knotwork.code.hooks;

import dev.knotwork.code.branch.Runner;
import dev.knotwork.code.inputs.RunningCall;
import org.jspecify.annotations.Nullable;

/** Where a woven program's calls go: to a worker's runtime, or from {@code main} to a cluster. */
public interface Dispatcher extends Runner {
    /** Makes the dispatcher's own state for a routine. Called once for each. */
    Object attach(Routine routine);

    /** Stands for a call of a {@code @Knot} method. */
    @Nullable
    Object call(Routine function, @Nullable Object[] arguments) throws Throwable;

    /** The routine that this thread works for on a worker, if that is known. */
    default @Nullable Routine running() {
        return null;
    }

    /** The call that each thread works for. Only a worker has any. */
    default RunningCall runningCall() {
        return RunningCall.NONE;
    }

    /** See {@link RunningCall#mishap}. The stack or the heap may be full, so woven code gets there without linking a class. */
    default void mishap(Throwable failure) {}

    /** This thread enters (+1) or leaves (-1) a class initializer of the program. */
    void initializing(int change);

    /** This thread takes (+1) or gives up (-1) a lock in the program's code. */
    void locking(int change);

    /** Whether this thread has its copy of the program to itself, after a deadlock. */
    default boolean isAlone() {
        return false;
    }

    /** This thread is about to use a field that has {@code @Cache}, or that the program lists as a cache. */
    default void usingCache() {}

    /** Stands for {@code locking(-1)} where the lock has surely been released, so that the thread may be held up. */
    default void unlocked() {
        locking(-1);
    }

    /** Whether this thread's call may have used such a field. */
    default boolean mayUseCaches() {
        return false;
    }

    /** Whether other calls may be running in this program meanwhile, as they never would in plain Java. */
    default boolean runsBesideOthers() {
        return false;
    }

    /** What this thread's call will fail with, whatever the handler that has caught this does. */
    default @Nullable Throwable doom(Throwable caught) {
        return null;
    }

    /** Stands for {@code System.exit}, {@code Runtime.exit} and {@code Runtime.halt}. It does not return. */
    void exit(int status, boolean halt);

    @Override
    default boolean isCall(@Nullable Object result) {
        return result instanceof TailCall;
    }

    @Override
    default boolean mayReadOutside(@Nullable Object result) {
        return result instanceof TailCall call && call.function().mayReadInTurn();
    }

    /** A tree of such functions would have no parallel calls at all, so those that one of them makes do not wait. */
    @Override
    default boolean takesFirstAnswer(@Nullable Object result) {
        return result instanceof TailCall call
                && call.function().acceptsFirstAnswer()
                && call.function().mayReadInTurn()
                && !runningCall().acceptsFirstAnswer();
    }

    @Override
    default Object drafted(Object call, int series, boolean adopts) {
        TailCall tail = (TailCall) call;
        Step step = adopts ? Step.ADOPTING : Step.DRAFTING;
        return new TailCall(tail.function().at(step, Math.floorMod(series, Routine.SERIES)), tail.arguments());
    }

    @Override
    default void needChecks(int change) {
        StopCheck.needed(change);
    }

    @Override
    default @Nullable Object prepare(@Nullable Object result) {
        if (!(result instanceof TailCall call)) {
            return result;
        }
        try {
            return new TailCall(
                    call.function(), new Object[] {call.function().signature().pass(call.arguments())});
        } catch (RuntimeException | Error failure) {
            mishap(failure);
            throw failure;
        }
    }

    @Override
    default @Nullable Object complete(@Nullable Object result) {
        return this.<RuntimeException>completeOrThrow(result);
    }

    @SuppressWarnings("unchecked")
    private <T extends Throwable> @Nullable Object completeOrThrow(@Nullable Object result) throws T {
        try {
            return result instanceof TailCall call ? call(call.function(), call.arguments()) : result;
        } catch (Throwable thrown) {
            throw (T) thrown;
        }
    }
}
