package dev.knotwork.worker.call;

import dev.knotwork.code.branch.Sequence;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Strand;
import org.jspecify.annotations.Nullable;

/** A strand that runs user code, and what that code is in the middle of. */
abstract class UserStrand extends Strand {
    /** The function, or the client's lambda, whose code it is running. */
    @Nullable
    Function function;

    /** The turn of a {@code map} or {@code fork} that it is in the middle of. */
    Branches.@Nullable Turn turn;

    /** The item that it is running, if any. */
    volatile Order.@Nullable Place place;

    /** How often it has waited for a call or a branch. */
    long waits;

    /** The present body or tried item, once it has marked objects for its branches. */
    @Nullable
    Sequence sequence;

    /** A failure of circumstance that the present body or item has seen. It fails with it, caught or not. */
    @Nullable
    Throwable taint;

    /** The calls that it has started before reaching them. */
    @Nullable
    EarlyCalls early;

    /** How many locks it holds, and how many class initializers it is inside. */
    int locks;

    int initializers;

    /** How many of those locks belong to the callers that wait further down its stack. */
    int callersLocks;

    UserStrand(RunLane lane, Attempt frame) {
        super(lane, frame);
    }

    /** The strand that this thread is, or null for any other thread. */
    static @Nullable UserStrand current() {
        return (UserStrand) ofThisThread();
    }

    /** Whether there is memory for it to run a function now. If not, it has handed its attempt back, and must end. */
    final boolean isAdmitted(Function next) {
        footprint = next.footprint;
        long bytes = next.footprint.bytes();
        boolean admitted = frame.mayHold(bytes);
        if (!admitted) {
            post(scheduler -> scheduler.postpone(frame, bytes));
        }
        return admitted;
    }

    @Override
    protected boolean isDue() {
        Order.Place item = place;
        return item == null || item.isDue();
    }

    @Override
    protected final boolean isAheadOfFork() {
        Sequence running = sequence;
        return running != null && initializers == 0 && running.isAheadOfFork();
    }

    final void stopIfAheadOfFork() {
        if (sequence != null && initializers == 0) {
            sequence.stopIfAheadOfFork();
        }
    }

    @Override
    public final String label() {
        Function running = function;
        return running == null ? "" : running.label();
    }

    /** Sets this thread's context class loader. It often has the right one, and the write is dearer than the look. */
    static void useLoader(@Nullable ClassLoader loader) {
        Thread thread = Thread.currentThread();
        if (thread.getContextClassLoader() != loader) {
            thread.setContextClassLoader(loader);
        }
    }

    /** Notes a failure of circumstance that arose here, and returns it to be thrown. */
    final <T extends Throwable> T tainted(T failure) {
        if (failure instanceof OutOfMemoryError && failure != taint) {

            frame.ranOutOfMemory();
        }
        return inherited(failure);
    }

    /** Notes a failure of circumstance that a callee or a branch ended in, and returns it to be thrown. */
    final <T extends Throwable> T inherited(T failure) {
        if (taint == null) {
            taint = failure;
        }
        Function running = function;
        // What a body has learnt by starting over is kept in its copy of the program, so it must stay there.
        if (running != null && !(failure instanceof Body.StartOver)) {
            frame.disturbedIn = running.dispatcher.program;
            running.dispatcher.program.spoilIfLeftHalfMade(frame);
        }
        return failure;
    }

    /** Its code is about to use a cache. An initializer runs to its end, whatever becomes of the attempt. */
    final void usingCache() {
        Function running = function;
        if (running != null && initializers == 0 && !frame.usesCaches) {
            frame.usesCaches = true;
            running.dispatcher.program.spoilIfLeftHalfMade(frame);
        }
    }

    @Override
    protected final boolean isInSpoiledProgram() {
        Function running = function;
        return running != null && running.dispatcher.program.isSpoiled();
    }

    @Override
    protected final boolean isInInitializer() {
        return initializers > 0;
    }
}
