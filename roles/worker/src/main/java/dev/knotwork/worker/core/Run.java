package dev.knotwork.worker.core;

import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Prefetch;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A worker's share of one run: decides what to start next, depth first and within the budget, and what to lend. */
final class Run {
    private static final int MOST_BYTES_GIVEN = 512 * 1024;

    /** Down to this depth, chains are too short to matter to the budget. */
    static final int SHALLOW = 16;

    /** With more than this ready to run, a worker is not racing ahead of its slots. */
    private static final long LITTLE_WORK_NANOS = 5_000_000;

    /** While calls are dealt, at least this many parents for each slot may park at once, even in a new, narrow window. */
    private static final int DEALT_PARENTS = 64;

    private static final int CLAIM_BURST = 4;
    private static final int LOOK_AHEAD = 32;

    final long id;
    final Lane lane;
    final Window window;
    final ParkedParentDetector surge;
    final Backlog backlog = new Backlog();
    final IdleTimeWork idleTimeWork = new IdleTimeWork();
    final Postponed postponed;
    final DeepRequests deep;
    final DueWork due;
    final UnwantedWork unwanted;
    final LostWork lost;
    final Announcer announcer;
    final TaskQueue tasks = new TaskQueue();
    final Set<Attempt> taskFrames = new LinkedHashSet<>();
    private final Engine engine;
    private final Calls calls;
    private final Loans loans;
    private final Outbox outbox;
    private final Budget budget;

    /** The calls that this turn spreads over all the workers, or null if it claims them itself. */
    private @Nullable Gift scattered;

    /** How many of its calls are in these three states. */
    int asking;

    int held;
    int committing;

    /** How many of its loans it has claimed back, and has had no answer for. */
    int reclaiming;

    /** How many of its calls have failed here, and are left to others. It takes no more meanwhile, or it would steal those. */
    int handedOver;

    /** Loans that have run out, and wait for memory. It may list calls that are no longer lent. */
    final SequencedSet<Call> overdue = new LinkedHashSet<>();

    /** The memory of a body that waits, as last measured. */
    int bodyBytes = Attempt.BYTES;

    /** The lane's load at the start of this turn. */
    Lane.Load load;

    /** Steps that are ready, or expected from what this turn has queued. */
    private int expected;

    /** How many steps had ended before this turn took their news. */
    private long heardSteps;

    /** Steps that are about to ask for calls, or have and are not yet heard. A step that lasts is not among them. */
    private int growing;

    /** The control leader has top-level calls to deal, so asking for more takes nothing from another worker. */
    boolean dealing;

    /**
     * After endless recursion or a cycle it steals nothing for a while. A stolen call outlives its victim's wish for it,
     * and such failures are never saved, so thieves would keep the recursion going among themselves.
     */
    long abstainUntil;

    /** When one of its calls last ended here. */
    long callEndedAt;

    /** More work could be opened if the window were wider. */
    boolean plenty;

    /** It gets no more turns, though another run may still wait for calls that it made. */
    boolean isOver;

    private long usedBytes;

    /** A task takes some round trips to turn into work, so only so many may start in one. */
    private int recentTasks;

    private long recentUntil;

    Run(long id, Engine engine, Calls calls, Loans loans, Outbox outbox, Budget budget) {
        this.id = id;
        this.engine = engine;
        this.calls = calls;
        this.loans = loans;
        this.outbox = outbox;
        this.budget = budget;
        deep = new DeepRequests(this, calls, budget, outbox);
        due = new DueWork(this, engine, calls, outbox);
        unwanted = new UnwantedWork(this, calls, outbox);
        lost = new LostWork(this, loans, outbox, engine.slots());
        announcer = new Announcer(this, outbox);
        lane = engine.lane(id);
        load = lane.load();
        window = new Window(engine.slots());
        postponed = new Postponed(this, outbox, engine.slots());
        surge = new ParkedParentDetector(engine.slots());
        window.update(load, outbox, true, false);
    }

    void use(long bytes) {
        usedBytes += bytes;
        budget.used += bytes;
    }

    /** Whether it has nothing at all to do here. */
    boolean isEmpty() {
        return usedBytes == 0
                && postponed.isEmpty()
                && tasks.isEmpty()
                && backlog.isEmpty()
                && load.ready() + load.running() == 0;
    }

    /** Whether it has been taking on work too fast. While calls are dealt, it works in bursts of a window. */
    boolean isSurging() {
        return held > 0 && surge.isHigh(dealing ? Math.max(2 * window.size, DEALT_PARENTS * engine.slots()) : 0);
    }

    /** A step has been queued since the lane's load was read. */
    void expect() {
        expected++;
    }

    void abstain(long nanos) {
        abstainUntil = Math.max(abstainUntil, outbox.now + nanos);
    }

    boolean hasMemory() {
        return budget.free(usedBytes) > 0;
    }

    /** How long its steps take on average. */
    long stepNanos() {
        return window.nanosFor(engine.slots());
    }

    /** Comes before the turn takes the slots' news. */
    void beginTurn() {
        measure();
        heardSteps = load.steps();
        bodyBytes = Attempt.BYTES + lane.stackBytes();
    }

    void measure() {
        load = lane.load();
        window.update(load, outbox, load.ready() < engine.idleSlots(), plenty);
        lane.pace(window.patience, Math.max(1, stepNanos()), load.ready());
    }

    /** Opens requests, and then tasks, until the window is full. */
    void fill() {
        if (window.patience == 0 && !deep.seemsEndless()) {
            idleTimeWork.wake(2 * engine.slots() - load.ready());
        }
        expected = load.ready() + load.blocked();
        surge.update(Math.max(0, held - load.ready() - load.running()), window.callNanos(), outbox.now);
        scattered = null;
        boolean takesTurns = deep.nextDepth() > 0 || deep.seemsEndless() || !hasMemory();
        growing = takesTurns ? Math.max(0, load.running() - lane.longSteps()) + unheardSteps() : 0;
        loans.claimOverdue(this, isStill());
        fillLost();
        if (!postponed.isEmpty()) {
            postponed.resume(asking + load.ready());
        }
        if (deep.nextDepth() > 0) {
            deep.resume(expected - load.blocked() + growing);
        }
        if (!backlog.isEmpty()) {
            scattered = shouldScatter() ? new Gift(Submit.MAX_TASKS) : null;
            backlog.deepestFirst(group -> fillFrom(group, () -> room(group.frame.depth)));
            if (scattered != null && !scattered.tasks.isEmpty()) {
                outbox.send(new WorkMessage.Scatter(id, scattered.tasks), 0);
            }
        }
        if (outbox.now >= recentUntil) {
            recentUntil = outbox.now + 2 * outbox.roundTrip;
            recentTasks = 0;
        }
        while (!tasks.isEmpty() && !postponed.isFull(0) && room(1) > 0 && recentTasks < window.sizeInTasks()) {
            start(tasks.remove());
        }
        plenty = (dealing || backlog.queued > 0) && width(backlog.deepest()) >= window.size && postponed.isEmpty();
        boolean still = isStill();
        if (still && !tasks.isEmpty() && deep.isOnlyForDue()) {
            start(tasks.remove()); // It may be the chain that is due, which only its key can tell.
        } else if (still && deep.mostChains() > 0) {
            backlog.deepestFirst(this::unblock);
        }
        if (!postponed.isEmpty() && load.ready() + asking == 0) {
            due.followHolder();
            if (engine.idleSlots() > 0) {
                postponed.heldUp(still && load.blocked() > 0);
            }
        }
    }

    private int unheardSteps() {
        return (int) (load.steps() - heardSteps);
    }

    /** Whether nothing of it is moving here. */
    private boolean isStill() {
        return load.ready() + load.running() + growing + asking + committing == 0 && expected == load.blocked();
    }

    /** New work may have filled the window, so lost work has one of its own. */
    private void fillLost() {
        if (!tasks.hasLost() && !backlog.hasLost()) {
            return;
        }
        int before = expected;
        while (tasks.rank() <= 0) {
            start(tasks.remove());
        }
        if (!hasMemory() || deep.seemsEndless()) {
            return; // The deepest goes first then, whether it was lost or not.
        }
        backlog.lostFirst(group -> {
            int rank = group.frame.rank();
            int depth = group.frame.depth;
            startLost(rank, before);
            Lineage lineage = Objects.requireNonNull(group.frame.precedence).lineage();
            int most = postponed.isFull(depth) ? 0 : (int) Math.min(lineage.searchWidth(), width(depth));
            for (; asking < most && !group.queued.isEmpty(); lineage.asked++) {
                calls.open(backlog.takeFirst(group));
            }
            if (asking < most && group.queuedTurns() == 0 && group.untouched() > 0) {
                group.queueTurn();
            }
            int room = lostRoom(depth, rank);
            fillFrom(group, () -> room - asking - (expected - before));
        });
        startLost(Task.NEW, before);
    }

    private void startLost(int belowRank, int expectedBefore) {
        while (tasks.rank() < belowRank
                && lostRoom(1, tasks.rank()) > asking + (expected - expectedBefore) + load.blocked()) {
            start(tasks.remove());
        }
    }

    /** How many steps of lost work of a rank may be on their way at a depth, beside those that are ahead of them. */
    private int lostRoom(int depth, int rank) {
        int most = 2 * (int) Math.min(window.size, width(depth));
        return postponed.isFull(depth) ? 0 : most - lane.lostStepsUpTo(rank, most);
    }

    /** How long it can do without a turn, if no news comes. */
    long pause() {
        if (growing > 0 && unheardSteps() > 0) {
            return 0;
        }
        long pause = window.patience > 0 ? window.patience : Scheduler.LEISURE_NANOS;
        boolean paced = !tasks.isEmpty() && recentTasks >= window.sizeInTasks();
        return paced ? Math.min(pause, recentUntil - outbox.now) : pause;
    }

    /** Scattered calls lose their depth-first order, so it is done only while memory is ample. */
    private boolean shouldScatter() {
        return isSurging()
                && !dealing
                && !deep.seemsEndless()
                && window.nanosFor(load.ready()) < LITTLE_WORK_NANOS
                && budget.used < budget.limit / 4;
    }

    /** How many more steps may be opened at a depth. */
    private int room(int depth) {
        if (postponed.isFull(depth) || depth < deep.nextDepth()) {
            return 0;
        }
        long chains = deep.mostChains() - growing + load.blocked();
        return (int) Math.min(window.size, Math.min(width(depth), chains)) - asking - expected;
    }

    /**
     * How wide a window the budget allows at a depth. A request may be the top of a chain as long again, so the window
     * narrows as memory runs out, and what is left goes to the deepest.
     */
    long width(int depth) {
        long free = budget.free(usedBytes);
        return free <= 0 ? 0 : 1 + free / (2L * bodyBytes * Math.max(1, depth - SHALLOW));
    }

    private boolean fillFrom(MapItems group, IntSupplier room) {
        for (int taken = 0; !group.queued.isEmpty() && room.getAsInt() > 0; taken++) {
            if (taken % LOOK_AHEAD == 0) {
                lookAhead(group, Math.min(LOOK_AHEAD, room.getAsInt()));
            }
            if (scattered != null && scattered.hasRoom()) {
                scattered.add(loans.lend(backlog.takeFirst(group)));
                expected++;
            } else if (mayClaim(group.queued.element().callee)) {
                calls.open(backlog.takeFirst(group));
            } else {
                return false;
            }
        }
        int left = room.getAsInt();
        if (left > 0) {
            queueTurns(group, left);
        }
        return room.getAsInt() > 0;
    }

    /** Lets the trips to memory for a group's next few requests overlap. */
    private void lookAhead(MapItems group, int count) {
        Iterator<Request> queued = group.queued.iterator();
        long sum = 0;
        for (int i = 0; i < count && queued.hasNext(); i++) {
            sum += queued.next().prefetchParts();
        }
        queued = group.queued.iterator();
        for (int i = 0; i < count && queued.hasNext(); i++) {
            sum += calls.prefetch(queued.next());
        }
        Prefetch.keep(sum);
    }

    /**
     * The window goes by the run's usual step, and one function may take far longer. If it waits before it works, all
     * the calls of it that a worker begins are that worker's for good, so they are claimed a few round trips' worth at
     * a time. That gives {@link ParkedParentDetector} time to notice.
     */
    private boolean mayClaim(Callee callee) {
        long burst = (long) CLAIM_BURST * engine.slots();
        return asking < burst || asking < burst + burst * outbox.roundTrip / Math.max(1, callee.claimNanos(outbox.now));
    }

    /** Queues enough turns of a group's lambda to make about this many requests, or to use the idle slots. */
    private void queueTurns(MapItems group, int requests) {
        int each = group.requestsPerTurn();
        int untouched = group.untouched();
        int turns = Math.min(untouched, Math.max(Math.ceilDiv(requests, each), engine.idleSlots()));
        for (int queued = group.queuedTurns(); queued < turns; queued++) {
            group.queueTurn();
        }
        expected += Math.min(untouched, turns * each);
    }

    /**
     * Keeps a full window or budget from stopping the run for good: when nothing here is moving, the deepest frame
     * with no open request may open one. Every frame then waits for some call, so all end unless there is a cycle.
     */
    private boolean unblock(MapItems group) {
        while (group.frame.requests == null && !group.queued.isEmpty()) {
            calls.open(backlog.takeFirst(group));
        }
        if (group.frame.requests == null && group.untouched() > 0) {
            group.queueTurn();
            return false;
        }
        return asking == 0 && expected == load.blocked();
    }

    Attempt frameFor(Task task) {
        Attempt frame = new Attempt(this, task.depth(), Attempt.BYTES, null, task);
        use(frame.bytes);
        lost.place(frame, task);
        taskFrames.add(frame);
        return frame;
    }

    void start(Task task) {
        lane.start(frameFor(task), false);
        window.taskStarted();
        recentTasks++;
        expected++;
    }

    /** Opens a request that plain Java would be in now, whatever the window and the budget, unless the heap is full. */
    void openDue(Request request) {
        if (deep.isOnlyForDue() && engine.isFilledBy(usedBytes)) {
            String message = "Calls are nested too deep at " + request.callee.label()
                    + ": a worker's heap is full after " + request.frame.depth
                    + " levels. Does the recursion ever end? If so, give the workers larger heaps.";
            request.frame.endless = new Outcome(request.key, Outcomes.Failure.TOO_DEEP.outcome(message));
        }
        if (!deep.movesOn()) {
            calls.openNow(request);
            return;
        }
        Task task = loans.lend(request);
        if (task != null) {
            outbox.send(new WorkMessage.Scatter(id, List.of(task)), 0);
        }
    }

    /** Begins a call that waits for memory, of whichever run, however short that is. */
    void force(Call call) {
        postponed.force(call);
        if (call.state == Call.State.LENT && call.run.overdue.remove(call)) {
            loans.claim(call);
        }
    }

    /** Answers all that a closed frame has not opened yet, so that its threads unwind. */
    void abandon(MapItems group) {
        group.abandon();
        openAll(group);
    }

    /** For a frame whose requests are all answered at once, so that they need no room. */
    void openAll(MapItems group) {
        while (!group.queued.isEmpty()) {
            calls.open(backlog.takeFirst(group));
        }
        backlog.recount(group);
    }

    /** How many unstarted calls it could give away, counting those that lambdas have yet to make or not. */
    long unstarted(boolean withUntouched) {
        return tasks.size()
                + backlog.queued
                + (withUntouched ? backlog.untouched : 0)
                + load.unstarted()
                + postponed.size();
    }

    /** Gives away up to so many calls: first those with the most work beneath them, and last those it has claimed. */
    List<Task> give(int count) {
        Gift gift = new Gift(count);
        while (gift.hasRoom() && !tasks.isEmpty()) {
            gift.add(tasks.removeLast());
        }
        for (Call call; gift.hasRoom() && (call = postponed.takeLast()) != null; ) {
            gift.add(loans.lend(call, Objects.requireNonNull(call.waiters).frame.depth));
        }
        backlog.shallowestFirst(group -> {
            while (gift.hasRoom() && !group.queued.isEmpty()) {
                gift.add(loans.lend(backlog.takeLast(group)));
            }
            if (hasMemory() && group.queued.size() < count && gift.promised < count) {
                gift.promised += group.untouched();
                queueTurns(group, count);
            }
            return gift.hasRoom();
        });
        for (Attempt frame; gift.hasRoom() && (frame = lane.takeBack()) != null; ) {
            gift.add(loans.lend(frame));
        }
        return gift.tasks;
    }

    private static final class Gift {
        final List<Task> tasks = new ArrayList<>();
        final int most;
        long bytes;

        /** Items that are being turned into requests for the next thief. */
        long promised;

        Gift(int most) {
            this.most = most;
        }

        boolean hasRoom() {
            return tasks.size() < most && bytes < MOST_BYTES_GIVEN;
        }

        void add(@Nullable Task task) {
            if (task != null) {
                tasks.add(task);
                bytes += task.arguments().length + 32;
            }
        }
    }

    /** Drops everything. Threads that are under way unwind by themselves. */
    void close() {
        isOver = true;
        tasks.clear();
        List.copyOf(taskFrames).forEach(calls::close);
        calls.closeAll(this);
        postponed.close();
        overdue.forEach(loans::claim);
        lane.close();
    }
}
