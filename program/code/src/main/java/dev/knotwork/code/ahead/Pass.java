package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.code.hooks.Watch;
import java.lang.reflect.Array;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One look ahead from where a thread stands. It is of no use once the thread has moved on. */
final class Pass {
    /** Takes the calls that a pass finds. */
    interface Finder {
        /**
         * The call will be made. Returns its result, or {@link Unknown}.
         *
         * @param areReal the pass has neither made nor changed any of the arguments
         */
        @Nullable
        Object found(Routine function, @Nullable Object[] arguments, boolean areReal);

        /** Whether to look for another, given how many could not be started. */
        boolean wantsMore(int held);

        boolean hasWaitedAloneAt(String place);
    }

    final ShadowHeap heap = new ShadowHeap();

    long steps;
    long lastCallStep;

    /** The step of the last call that it could start. */
    long lastFoundStep;

    /** The most calls in a row that it could not start, before one that it could. */
    int longestHeldRow;

    private int heldAtLastFound;

    /** The most steps that it took to get from one call to the next. */
    long longestGap;

    /** The innermost frame of the authors' code. */
    @Nullable
    MethodFrame authored;

    /** How many calls it could not start, and why and where for the first that is known to go alone. */
    int held;

    @Nullable
    String complaint;

    /** The line that the thread stands at. */
    String waitingAt = "";

    long helperNanos;
    boolean hasSkippedSlowCall;

    /** How many elements of unknown arrays it has read since the last call. */
    int unknownElements;

    /** It has put a loop in doubt only to save steps, and has then met a call that it could not start. */
    boolean hasGivenUpTooMuch;

    private boolean hasGivenUpLoop;
    private final boolean mayGiveUpLoops;

    /** That of the {@code contain} whose deferring lambda it is in. */
    @Nullable
    Watch containing;

    /** It stopped with more to find. */
    boolean isCutShort;

    private final Finder finder;
    private final boolean inMain;
    private final long mostGap;
    private final int usualHeldRow;

    /** A thread that waits alone earns a longer gap, again at every call. That must not pay for a search of all later rounds. */
    private final boolean hasRations;

    private final IdentityHashMap<Object, Boolean> immutable = new IdentityHashMap<>();
    private @Nullable ProgramCode program;
    private long deadline;

    Pass(Finder finder, boolean inMain, long mostGap, Forecast forecast) {
        mayGiveUpLoops = !forecast.needsWholeLoops;
        usualHeldRow = forecast.usualHeldRow();
        hasRations = forecast.mostGap(System.nanoTime(), false) == AheadLimits.MOST_GAP_STEPS;
        this.finder = finder;
        this.inMain = inMain;
        this.mostGap = mostGap;
        deadline = mostGap;
    }

    /** @param tasks null to go on from the stack, or else what to go through in its place */
    void run(List<MethodFrame> stack, @Nullable Queue<?> tasks) {
        if (stack.isEmpty()) {
            return;
        }
        program = stack.stream()
                .filter(frame -> frame.code.owner.isBundled())
                .map(frame -> (ProgramCode) frame.code.owner.type.getClassLoader())
                .findFirst()
                .orElseThrow();
        waitingAt = placeOf(stack);
        try {
            Interpreter interpreter = new Interpreter(this);
            if (tasks == null) {
                interpreter.resume(stack);
            } else {
                PoolQueue.run(tasks, this, interpreter.invoker);
            }
        } catch (Halt halt) {
            if (halt == Halt.TOO_LONG && mostGap == AheadLimits.MOST_GAP_STEPS) {
                hold(Obstacle.LONG);
            }
        }
    }

    /** The line that called the stub on top of a stack. */
    static String placeOf(List<MethodFrame> stack) {
        return stack.stream()
                .filter(Pass::isAuthorsLine)
                .findFirst()
                .map(frame -> frame.code.place(frame.position))
                .orElse("an unknown place");
    }

    /** A stub has no lines. */
    private static boolean isAuthorsLine(MethodFrame frame) {
        return frame.code.owner.author == Shape.Author.PROGRAM && frame.ops[frame.position].line > 0;
    }

    void step(MethodFrame frame) {
        if (++steps > deadline) {
            throw Halt.TOO_LONG;
        }
        if (authored != frame && isAuthorsLine(frame)) {
            authored = frame;
        }
    }

    /** Counts the time of a helper that was called for real as steps. One that was stopped has used them all up. */
    void spend(long nanos) {
        helperNanos += nanos;
        steps += nanos / AheadLimits.HELPER_STEP_NANOS;
        if (steps > deadline || nanos >= AheadLimits.MOST_HELPER_TIME.toNanos()) {
            throw Halt.TOO_LONG;
        }
    }

    /** Gives back the steps of a call that is to be skipped for its length, if it had most of a whole allowance. */
    boolean forgive(long began) {
        boolean earned = steps - began > AheadLimits.MOST_GAP_STEPS / 2;
        deadline += earned ? steps - began : 0;
        return earned;
    }

    /** Whether the rest of the innermost loop is to be in doubt, although its test is known. */
    boolean givesUpLoop() {
        if (unknownElements < AheadLimits.UNKNOWN_ELEMENTS || !mayGiveUpLoops) {
            return false;
        }
        unknownElements = 0;
        hasGivenUpLoop = true;
        return true;
    }

    void enterDoubt() {
        heap.doubt++;
    }

    boolean mayChangeStatics() {
        return inMain;
    }

    boolean isImmutable(Object object) {
        ProgramCode code = program;
        // As values, the JDK's entries and views count as immutable, although what is behind them is not.
        boolean mayBe = Shape.of(object.getClass()).isBundled()
                || object.getClass().getName().startsWith("java.util.ImmutableCollections");
        return code != null
                && mayBe
                && !heap.isMadeHere(object)
                && immutable.computeIfAbsent(object, code::isImmutable);
    }

    /** Such an argument cannot reach what this pass has written, so a trade that recurs is not searched each time. */
    private boolean isKnownImmutable(@Nullable Object object, Routine function) {
        return object != null
                && Shape.of(object.getClass()).isBundled()
                && !heap.isMadeHere(object)
                && function.signature().isKnownImmutable(object);
    }

    /** A deferring lambda returns its last call for the dispatcher to make. */
    @Nullable
    Object complete(@Nullable Object result) {

        if (!(result instanceof TailCall tail) || !heap.isMadeHere(tail)) {
            return result;
        }
        if (tail.function() == null) { // It was made in doubt, so its fields were never filled.
            hold(Obstacle.CONDITION);
            return Unknown.VALUE;
        }
        return call(containing == null ? tail.function() : tail.function().contained(containing), tail.arguments());
    }

    /** The program has reached a {@code @Knot} call, with its arguments in an array. */
    @Nullable
    Object call(Routine function, Object array) {
        longestGap = Math.max(longestGap, steps - lastCallStep);
        lastCallStep = steps;
        unknownElements = 0;
        deadline = steps + mostGap;
        Object result = Unknown.VALUE;
        if (heap.doubt > 0) {
            hold(Obstacle.CONDITION);
        } else if (function.mayReadInTurn()) {
            hold(Obstacle.OUTSIDE);
        } else {
            @Nullable Object[] arguments = new Object[Array.getLength(array)];
            boolean areReal = true;
            for (int i = 0; i < arguments.length; i++) {
                Object argument = heap.read(array, HeapOps.offsetIn(array, i, 'L'), 'L');
                arguments[i] = isKnownImmutable(argument, function) ? argument : heap.realize(argument);
                areReal &= argument == null || (arguments[i] == argument && !heap.isMadeHere(argument));
            }
            if (Unknown.isAmong(arguments)) {
                hold(Obstacle.ARGUMENTS);
            } else {
                longestHeldRow = Math.max(longestHeldRow, held - heldAtLastFound);
                heldAtLastFound = held;
                lastFoundStep = steps;
                result = finder.found(function, arguments, areReal);
            }
        }
        // In an iterative method, every call of the later rounds needs this round's results.
        boolean isInVain = held - heldAtLastFound > usualHeldRow;
        if (!finder.wantsMore(held) || heap.isFull() || (isInVain && !hasRations)) {
            isCutShort = !isInVain;
            throw Halt.END;
        }
        return result;
    }

    void hold(Obstacle obstacle) {
        hasGivenUpTooMuch |= hasGivenUpLoop;
        if (held++ < AheadLimits.MOST_BLAMED && complaint == null) {
            MethodFrame frame = authored;
            boolean atCall = obstacle == Obstacle.ARGUMENTS || obstacle == Obstacle.CONDITION;
            String place =
                    atCall && frame != null && !frame.hasReturned() ? frame.code.place(frame.position) : waitingAt;
            // A call that cannot start yet may be a map's, which will run beside its like.
            if (place.equals(waitingAt) || finder.hasWaitedAloneAt(place)) {
                complaint = complaint(place, atCall && hasSkippedSlowCall ? Obstacle.LONG : obstacle);
            }
        }
    }

    static String complaint(String place, Obstacle obstacle) {
        return "The calls at " + place + " run one at a time, because " + obstacle.reason + ".";
    }
}
