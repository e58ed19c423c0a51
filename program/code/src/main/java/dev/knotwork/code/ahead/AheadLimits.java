package dev.knotwork.code.ahead;

import java.time.Duration;
import java.util.concurrent.ForkJoinWorkerThread;

/** The limits and times of running ahead. None can change an answer. The reasons are in journal/running-ahead.md. */
final class AheadLimits {
    /** How many calls a body's first pass looks at. Each pass that fills its window has a larger one next time. */
    static final int FIRST_WINDOW = 4096;

    static final int MOST_WINDOW = 65_536;

    /** The arguments and results that a body may hold for calls that it has not reached. */
    static final long MOST_BYTES = 32 << 20;

    /** Encoding a call of this size costs more than finding it by its objects. */
    static final int DEAR_BYTES = 400;

    /** A pass may be cut short, so a call is withdrawn only once so many in a row have not found it. */
    static final int MOST_MISSES = 16;

    /** A pass gives up on code that takes this many steps without reaching a call. */
    static final long MOST_GAP_STEPS = 1_000_000;

    static final long LEAST_GAP_STEPS = 500;

    /** Any pass goes past so many calls in a row that it cannot start. */
    static final int LEAST_HELD_ROW = 64;

    /** A numeric helper that is called for real counts as one step for each so many nanoseconds. */
    static final long HELPER_STEP_NANOS = 1000;

    static final Duration MOST_HELPER_TIME = Duration.ofNanos(MOST_GAP_STEPS * HELPER_STEP_NANOS);

    /** Passes that find nothing may take one part in so many of the time, after a first burst. */
    static final int WASTE_SHARE = 100;

    static final Duration WASTE_BURST = Duration.ofSeconds(10);

    /** A thread whose calls have gone one at a time may spend one part in so many of that time on a pass, rations or not. */
    static final int ALONE_SHARE = 8;

    /** What waste is charged at. Counting steps keeps a cold JVM's slowness out of it. */
    static final long STEP_NANOS = 20;

    static final long PASS_NANOS = 30_000;

    /** After so many fruitless passes in a row, a function's passes are rationed. */
    static final int FRUITLESS_PASSES = 16;

    /** Beyond those, each pass that starts a call pays for so many short ones that do not. */
    static final int CREDIT_FOR_FRUIT = 4;

    static final int MOST_CREDIT = 1 << 20;

    /** After so many passes in a row of at least this length, a thread spends at most half its time on them. */
    static final int COSTLY_PASSES = 8;

    static final long COSTLY_PASS_NANOS = 2_000_000;

    /** A loop that has read so many elements of unknown arrays since the last call is taken to only work on results. */
    static final int UNKNOWN_ELEMENTS = 8;

    /** The most frames that are read from the stack, and that the interpreter adds to them. */
    static final int MOST_FRAMES = 100;

    /** How often a loop under an unknown condition is tried again because the heap has changed. */
    static final int MOST_REVISITS = 8;

    /** A body that has repeated a line at least so often with no other call under way, for so long, is named to the user. */
    static final int NOTICE_CALLS = 3;

    static final Duration NOTICE_AFTER = Duration.ofSeconds(1);

    /** So many of the calls that a pass cannot start are searched for such a line. */
    static final int MOST_BLAMED = 4;

    private AheadLimits() {}

    /** The parts of a parallel stream each have a thread, and hundreds may be under way. */
    static long mostBytesOfThisThread() {
        return Thread.currentThread() instanceof ForkJoinWorkerThread ? MOST_BYTES / 16 : MOST_BYTES;
    }
}
