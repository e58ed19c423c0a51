package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.guard.runtime.MethodTable;
import dev.knotwork.values.call.Received;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.slot.Footprint;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Strand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A strand that runs user code, and what that code is in the middle of. */
abstract class UserStrand extends Strand {
    /** The function, or the client's lambda, whose code it is running. See {@link #runs}. */
    @Nullable
    Function function;

    /** The turn of a {@code map} or {@code fork} that it is in the middle of. */
    @Nullable
    Turn turn;

    /** The item that it is running, if any. */
    volatile ItemOrder.@Nullable Place place;

    /** The item that it was running at the last look, and one that is to stop since it goes on although withdrawn. */
    private ItemOrder.@Nullable Place seen;

    private volatile ItemOrder.@Nullable Place unreached;

    /** How often it has waited for a call or a branch. */
    long waits;

    /** How many forks it has made whose lambdas have only a call left. */
    int forks;

    /** It is made for its first fork. */
    @Nullable
    OpenForks openForks;

    /** The present body or tried item, once it has marked objects for its branches. */
    @Nullable
    Sequence sequence;

    /** A failure of circumstance that the present body or item has seen. It fails with it, caught or not. */
    @Nullable
    Throwable taint;

    /** The last {@link #taint} that was a refusal of its own code, and no callee's failure. */
    @Nullable
    KnotworkException refusal;

    /** The last that a handler of its code has seen beneath a {@code contain}. */
    @Nullable
    Throwable overflow;

    /** The calls that it has started before reaching them. */
    @Nullable
    EarlyCalls early;

    /** How many locks it holds, and how many class initializers it is inside. */
    int locks;

    int initializers;

    /** How many of those locks belong to the callers that wait further down its stack. */
    int callersLocks;

    /** The copy of its program that it has to itself, if it runs {@link Alone}. */
    @Nullable
    LoadedProgram alone;

    /** The innermost body whose own code it is in. */
    @Nullable
    BodyScope body;

    /** The arguments of the body that has just ended, for {@link CallTimes}. */
    @Nullable
    Received received;

    /** It is null unless it runs a door that has {@code atOnce}. */
    @Nullable
    Permit permit;

    /** The nearest of the callers that wait further down its stack. */
    @Nullable
    Level caller;

    /** Goes with the tasks that it gives to other threads. */
    Helpers.@Nullable Token token;

    /** Its program's code has given work to another thread. Knotwork's own tasks carry the token too. */
    volatile boolean hasHelpers;

    /** An attempt on this strand's stack. */
    record Level(
            Attempt frame,
            @Nullable Function function,
            @Nullable Level caller) {}

    UserStrand(RunLane lane, Attempt frame) {
        super(lane, frame);
    }

    /** The strand that this thread is, or null for any other thread. */
    static @Nullable UserStrand current() {
        return (UserStrand) ofThisThread();
    }

    @Override
    protected final long prefetchOwn() {
        BodyScope scope = body;
        return waits + frame.prefetchWhole() + (scope == null ? 0 : scope.prefetch());
    }

    /** Sets its function, and with it the methods that its thread may enter. Only its own thread may call this. */
    final void runs(@Nullable Function next) {
        function = next;
        MethodTable.use(next == null ? null : next.routine.methods());
    }

    /** What it asks for when its code calls a function. A watch passes from caller to callee. */
    final Function callee(Routine routine) {
        Function running = function;
        Watch watch = running == null ? null : running.watch;
        return Function.of(watch == null ? routine : routine.under(watch));
    }

    /** The attempts on its stack, from the outermost. */
    final List<Level> levels() {
        List<Level> levels = new ArrayList<>(1);
        for (Level level = new Level(frame, function, caller); level != null; level = level.caller) {
            levels.add(level);
        }
        return levels.reversed();
    }

    /** Whether other threads could be waiting for it, so that its lambdas and callees must run on its own. */
    @Override
    protected final boolean holdsLock() {
        return locks > 0 || alone != null;
    }

    final @Nullable LoadedProgram copy() {
        Function running = function;
        return running == null ? null : running.dispatcher.program;
    }

    /** Whether there is memory for it to run a function now. If not, it has handed its attempt back, and must end. */
    final boolean isAdmitted(Function next) {
        long bytes = next.footprint.bytes();
        boolean mayHold = frame.mayHold(bytes);
        need = isBody() ? next.need : null;
        boolean admitted = mayHold && book(frame.isForced());
        if (admitted) {
            footprint = next.footprint;
        } else {
            long lacking = mayHold ? next.need.bytes() | 1 : bytes;
            post(scheduler -> scheduler.postpone(frame, lacking));
        }
        return admitted;
    }

    /** It is about to go on after a wait, or to begin a lambda. Others may wait for its lock, and it then goes on for them. */
    final void awaitRoom() {
        Footprint usual = usualGrowth();
        if (usual != null) {
            awaitRoom(usual);
        }
    }

    @Override
    protected final @Nullable Footprint usualGrowth() {
        Function running = function;
        return running != null && alone == null && initializers == 0 && permit == null ? running.growth : null;
    }

    /** The same, if it has just had to wait for a lock or for content, as a crowd of others may have. */
    final void awaitRoomIfBlocked() {
        if (hasBlocked()) {
            if (turn != null) {
                turn.handOver();
            }
            awaitRoom();
        }
    }

    @Override
    protected final boolean isWithdrawn() {
        ItemOrder.Place item = place;
        return item != null && item.isWithdrawn();
    }

    @Override
    protected boolean isDue() {
        ItemOrder.Place item = place;
        return item == null || item.isDue();
    }

    @Override
    protected final boolean isAheadOfFork() {
        Sequence running = sequence;
        return running != null && initializers == 0 && running.isAheadOfFork();
    }

    @Override
    protected final boolean lookAtItem() {
        ItemOrder.Place item = place;
        boolean lasts = item != null && item.equals(seen);
        seen = item;
        Turn taken = turn;
        if (lasts && taken != null) {
            taken.handOver();
        }
        unreached = item != null && lasts && item.isWithdrawn() ? item : null;
        return isInUnreachedItem();
    }

    @Override
    protected final boolean isSuspect() {
        BodyScope scope = body;
        return scope != null && scope.stray() != null;
    }

    @Override
    protected final void stopSuspect() {
        BodyScope scope = body;
        if (scope != null && scope.stray() != null) {
            scope.isToStop = true;
        }
    }

    final boolean isToStop() {
        BodyScope scope = body;
        return frame.mustStop() || (scope != null && scope.isToStop);
    }

    @Override
    protected final boolean isDearToStop(Collection<Strand> blocked) {
        LoadedProgram copy = copy();
        return copy != null
                && locks > callersLocks
                && copy.hasOpenRuns()
                && blocked.stream()
                        .noneMatch(other -> !other.frame.isUnwanted() && ((UserStrand) other).copy() == copy);
    }

    final boolean isInUnreachedItem() {
        ItemOrder.Place item = unreached;
        return item != null && item.equals(place) && initializers == 0;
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

    /** The refusal that has tainted its own code, if one has. No exception that is made of that may take its place. */
    final @Nullable KnotworkException takeRefusal() {
        KnotworkException own = refusal;
        refusal = null;
        return own != null && own.equals(taint) ? own : null;
    }

    /** Notes a failure of circumstance that a callee or a branch ended in, and returns it to be thrown. */
    final <T extends Throwable> T inherited(T failure) {
        if (taint == null) {
            taint = failure;
        }
        disturb();
        return failure;
    }

    /** Notes that something of Knotwork's is about to be thrown through its code, which plain Java would not see. */
    final void disturb() {
        Function running = function;
        if (running == null) {
            return;
        }
        LoadedProgram program = running.dispatcher.program;
        if (sequence != null && sequence.isTried()) {
            // Its parent is disturbed only if it comes to need this item.
            sequence.disturb(!frame.mustStop() && !program.isSpoiled());
        } else {
            if (frame.disturbedIn != program) {
                frame.wasSpoiledFirst = program.isSpoiled();
                frame.disturbedIn = program;
            }
            program.spoilIfLeftHalfMade(frame);
            if (body != null) {
                body.disturbed();
            }
        }
    }

    /**
     * Its code is about to use a cache. An initializer runs to its end, whatever becomes of the attempt.
     *
     * @param isLibrarys it is a write to one that Knotwork lists
     */
    final void usingCache(boolean isLibrarys) {
        Function running = function;
        if (running == null || initializers > 0) {
            return;
        }
        if (sequence != null && isLibrarys) {
            sequence.beforeLibraryCacheWrite();
        } else if (sequence != null) {
            sequence.beforeCacheUse();
        }
        if (!frame.usesCaches) {
            frame.usesCaches = true;
            running.mayCacheResultsOf(frame);
            running.dispatcher.program.usingCache();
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
