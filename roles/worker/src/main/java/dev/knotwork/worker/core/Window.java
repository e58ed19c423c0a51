package dev.knotwork.worker.core;

/**
 * How much of one run's work to have claimed and ready: enough to hide the round trips and fill the frames to the hub,
 * and no more, since a claim that sits in a queue stalls its waiters everywhere. All sizes are counts of steps.
 */
final class Window {
    /** With this much work in hand for each slot, the cost of a frame to the hub is lost in it. */
    private static final long AMPLE_NANOS = 80_000_000;

    /** So it is with this many steps for each slot, however short they are. */
    private static final int AMPLE_STEPS = 512;

    private static final int MOST_STEPS = 4 * AMPLE_STEPS;

    /** Between loaded machines a round trip takes up to 50 ms, and this hides two of those behind steps of 12 us. */
    private static final int MOST_STEPS_AFAR = 4 * MOST_STEPS;

    /**
     * A window's tasks are fetched and started once in two round trips, but a full window turns over in one. So when the
     * window is at its limit, it takes tasks for up to this many windows to keep it full.
     */
    private static final int SUPPLIED_WINDOWS = 3;

    /** Until calls end, short steps may be only their beginnings. So the window starts here, and grows as they end. */
    private static final int FIRST_STEPS = 4;

    /** Tasks differ so much in size that, with only the mean number in hand, a row of small ones leaves a slot idle. */
    private static final int LEAST_TASKS = 8;

    /** With twice so many chains for each slot, calls of half a millisecond hide each other's hops. */
    private static final int CHAINS = 10;

    /** A shorter wait costs more in timers than it saves. */
    private static final long LEAST_PATIENCE_NANOS = 200_000;

    /**
     * The least wait while more work is there for the taking, since a wider window then hides it. It grows with the
     * round trip, which is long when the cluster is short of CPU.
     */
    private static final long PLENTY_PATIENCE_NANOS = 4_000_000;

    /** The averages forget half of their past after this much work on each slot. */
    private static final long MEMORY_NANOS = 500_000_000;

    /** Each step may be answered with a value, and those should add up to no more than this for each slot. */
    private static final long MOST_VALUE_BYTES = 8 << 20;

    /**
     * Parents that gather behind one call prove nothing, since none ends. But a worker that has so many for each that it takes
     * on is little the worse for those, however long they turn out to be.
     */
    private static final int JOINED_FOR_A_STEP = 32;

    /** A crowd of up to so many for each slot is soon gathered, and is better spread evenly. */
    private static final int SMALL_CROWD = 256;

    private final int slots;
    private long valueBytes;
    private double nanos = 1_000_000;
    private double steps = 1;
    private double tasks = 1;
    private double endedTasks;
    private double calls = 1;
    private long proven;

    /** How many requests have joined a call that was under way, since one last ended here. */
    private int joined;

    private long endedTasksEver;
    private long seenNanos;
    private long seenSteps;

    /** How many steps to have tasks for. */
    private long supplied;

    /** How many steps to have ready or asked for. */
    int size;

    /** How many of those it takes to hide the round trips. */
    int least;

    /** How many steps are run sooner here than by a thief. */
    int keep;

    /** How long this run's messages may wait for company. */
    long patience;

    /** Enough calls have ended for it to be as wide as batching needs. */
    boolean isProven;

    Window(int slots) {
        this.slots = slots;
    }

    /** A claim was answered without bringing work, which makes it a step that costs nothing. */
    void askedInVain() {
        steps++;
        proven++;
    }

    /**
     * A task's call is running on another worker, so the step that asked for it is left out. A new control leader deals
     * hundreds of these in a row, and counting them would make long calls look short, so that this worker took too many.
     */
    void taskIsElsewhere() {
        steps = Math.max(1, steps - 1);
    }

    void valueCame(int bytes) {
        valueBytes += (bytes - valueBytes) >> 4;
    }

    void taskStarted() {
        tasks++;
    }

    /** A client's lambda may make no call at all, and then only its own end shows that the work is short. */
    void taskEnded() {
        endedTasks++;
        proven = Math.max(proven, ++endedTasksEver);
    }

    /** A chain that moves on is not this worker's for good, so it is safe to begin more, until they could fill the slots. */
    void chainMoved() {
        proven += proven < (long) CHAINS * slots ? 1 : 0;
    }

    void callEnded() {
        calls++;
        proven++;
        joined = 0;
    }

    long endedTasks() {
        return endedTasksEver;
    }

    /** A request has joined a call that is under way. */
    void requestJoined() {
        joined = Math.min(joined + 1, JOINED_FOR_A_STEP * AMPLE_STEPS * slots);
    }

    /** How many more steps may be under way than what has ended would warrant, because a crowd is gathering. */
    private int forCrowd() {
        return Math.max(0, joined - SMALL_CROWD * slots) / JOINED_FOR_A_STEP;
    }

    /** So many steps take this part of what the slots need in hand. A window that is still narrow counts as an ample one. */
    double partFilledBy(int count) {
        return (double) count / Math.max(size, AMPLE_STEPS * slots);
    }

    /** The work done for each call that has ended. */
    double callNanos() {
        return nanos / calls;
    }

    /** How long the slots take over so many steps. */
    long nanosFor(int count) {
        return (long) (count * nanos / steps / slots);
    }

    /**
     * How many tasks it takes to fill the window. A task that has just started has taken few of its steps, so those that
     * have ended set a limit. Otherwise a new run's first workers would take all the tasks that its client has sent.
     */
    int sizeInTasks() {
        if (proven == 0) {
            // The calls may take minutes, and a second window's worth would wait behind the first.
            return slots + forCrowd();
        }
        double tasksPerStep = Math.min(1, Math.min(tasks, 2 * endedTasks) / steps);
        return (int) Math.max(Math.min(size, LEAST_TASKS * slots + forCrowd()), supplied * tasksPerStep);
    }

    /** Until the next update, it takes in a whole level of a lattice, however long the steps are. */
    void widen() {
        size = Math.max(size, (int) Math.min((long) AMPLE_STEPS * slots, mostForValues()));
        least = size;
    }

    /** How many steps may be under way if their values are to take no more than so many bytes. Each slot may have one. */
    long stepsForValues(long bytes) {
        return valueBytes < MapItems.LEAST_KEPT_BYTES ? Long.MAX_VALUE : slots + bytes / valueBytes;
    }

    private long mostForValues() {
        return MOST_VALUE_BYTES * slots / (1 + valueBytes);
    }

    /**
     * @param idle a slot has nothing to run
     * @param plenty only the window's size keeps more work from being opened
     */
    void update(Lane.Load load, Outbox outbox, boolean idle, boolean plenty) {
        nanos += (double) (load.nanos() - seenNanos);
        steps += (double) (load.steps() - seenSteps);
        seenNanos = load.nanos();
        seenSteps = load.steps();
        if (nanos > 2.0 * MEMORY_NANOS * slots || steps > 64.0 * MOST_STEPS * slots) {
            nanos /= 2;
            steps /= 2;
            tasks /= 2;
            endedTasks /= 2;
            calls /= 2;
        }
        double step = Math.max(100, nanos / steps);
        double ample = outbox.batching * slots * Math.min(AMPLE_NANOS / step, AMPLE_STEPS);
        // A pause at any one shard holds up a share of every worker's claims, so with many shards such pauses are
        // frequent. On one machine they idle no core, and a wider window only costs CPU.
        // Where hubs send in rounds, grants come in lumps, and a lump of parents is used up at once.
        long pause = plenty && !outbox.local ? Math.max(outbox.worstRoundTrip, 2 * outbox.roundTrip) : 0;
        double hidden = 2.0 * slots * Math.max(outbox.roundTrip, pause) / step;
        long safe = Math.min((long) FIRST_STEPS * slots + 2 * proven + forCrowd(), mostForValues());
        isProven = safe >= ample;
        long wanted = (long) Math.min(Math.max(ample, hidden), (double) safe);
        long most = (long) (outbox.local ? MOST_STEPS : MOST_STEPS_AFAR) * outbox.batching * slots;
        size = slots + (int) Math.min(wanted, most);
        least = (int) Math.min(size, 2L * slots + (long) hidden);
        supplied = slots + Math.min(wanted, SUPPLIED_WINDOWS * most);
        keep = (int) Math.min(4.0 * slots * outbox.bestRoundTrip / step, size);
        double inHand = idle ? 0 : plenty ? ample : Math.min(ample, load.ready());
        patience = (long) (inHand * step / slots / 4);
        if (plenty) {
            patience = Math.max(patience, Math.clamp(outbox.roundTrip / 4, PLENTY_PATIENCE_NANOS, AMPLE_NANOS / 4));
        }
        if (patience < LEAST_PATIENCE_NANOS) {
            patience = 0;
        }
    }
}
