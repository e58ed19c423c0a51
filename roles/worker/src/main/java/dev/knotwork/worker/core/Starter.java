package dev.knotwork.worker.core;

import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.worker.core.Agenda.Tier;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Starts one run's work in the order of its {@link Agenda}, as far as its {@link Window} and its {@link Budget} allow. */
final class Starter {
    /** With more than this ready to run, a worker is not racing ahead of its slots. */
    private static final long LITTLE_WORK_NANOS = 5_000_000;

    /** So many may be scattered in two round trips, before the first tasks come back to say what they cost. */
    private static final int SCATTERED_WINDOWS = 4;

    private static final int CLAIM_BURST = 4;
    private static final int LOOK_AHEAD = 32;

    /** The search for lost calls reads every lost parent, and a large loss leaves thousands. It rests a gap for each so many. */
    private static final int SEARCHED_AT_ONCE = 256;

    private static final long SEARCH_GAP_NANOS = 2_000_000;

    private final WorkerRun run;
    private final Agenda agenda;
    private final Budget budget;
    private final Engine engine;
    private final Calls calls;
    private final Loans loans;
    private final Outbox outbox;
    private final HeadStart headStart = new HeadStart();

    /** The calls that this turn spreads over all the workers, or null if it claims them itself. */
    private @Nullable Gift scattered;

    /** Steps that are ready, or expected from what this turn has queued. */
    private int expected;

    /** Steps that are about to ask for calls, or have and are not yet heard. A step that lasts is not among them. */
    private int growing;

    /** Something of this depth waits for memory, so nothing shallower starts. */
    private int floor;

    /** How many steps the budget lets it have claimed or ready in this turn. */
    private long mostSteps;

    /** A task takes some round trips to turn into work, so only so many may start in one. */
    private int recentTasks;

    /** So does a scattered call, which stands for the one that this worker will get in its place. */
    private int recentlyScattered;

    private long recentUntil;
    private long nextSearch = Long.MIN_VALUE;

    /** This turn left room in the window, and claims more only as answers come. See {@link #mostAsking}. */
    boolean isPaced;

    Starter(WorkerRun run, Engine engine, Calls calls, Loans loans, Outbox outbox) {
        this.run = run;
        this.engine = engine;
        this.calls = calls;
        this.loans = loans;
        this.outbox = outbox;
        agenda = run.agenda;
        budget = run.budget;
    }

    /** Returns whether a deep call is not to be claimed now: it has been scattered, or there is no room for its chain. */
    boolean holdsBack(Request request) {
        Attempt frame = request.frame;
        if (run.lattice.scatters(request) || run.chains.moves(request)) {
            Task task = loans.lend(request);
            if (task != null) {
                outbox.send(new WorkMessage.Scatter(run.id, List.of(task)), 0);
            }
            return true;
        }
        if (frame.depth <= Budget.SHALLOW
                || request.waiter() != Request.Waiter.BODY
                || frame.closed
                || frame.endless != null
                || (agenda.queued(Tier.CHAIN) == 0 && run.asking + run.load.ready() < chains(frame.depth))
                || calls.find(request.key) != null) {
            return false;
        }
        agenda.hold(request, Tier.CHAIN, 0);
        return true;
    }

    void fill() {
        Lane.Load load = run.load;
        expected = load.ready() + load.blocked();
        boolean takesTurns = agenda.queued(Tier.CHAIN) > 0 || budget.seemsEndless() || !budget.hasRoom();
        growing = takesTurns ? Math.max(0, load.running() - run.lane.longSteps()) + run.unheardSteps() : 0;
        while (run.tasks.rank() <= 0 && run.tasks.bytesEach == 0) {
            start(run.tasks.remove(), false);
        }
        if (!run.pauses.isEmpty()) {
            expected += run.pauses.resume(underWay(), outbox.now) - underWay();
        }
        floor = 0;
        mostSteps = budget.mostSteps(run);
        isPaced = false;
        if (!agenda.isEmpty()) {
            agenda.review();
            fillFromAgenda();
        }
        if (outbox.now >= recentUntil) {
            recentUntil = outbox.now + 2 * outbox.roundTrip;
            recentTasks = 0;
            recentlyScattered = 0;
        }
        while (!run.tasks.isEmpty() && hasRoomForTask() && !outbox.isBackedUp()) {
            start(run.tasks.remove(), false);
        }

        budget.recount(run, expected);
    }

    private void fillFromAgenda() {
        scattered = null;
        MapItems forHolder = agenda.visit(Tier.FOR_HOLDER, this::fillIfRoom);
        MapItems large = agenda.visit(Tier.LARGE, this::fillIfRoom);
        MapItems refused = large != null ? large : forHolder;
        floor = refused != null && run.isFull() ? refused.frame.depth + 1 : 0;
        MapItems chain = agenda.visit(Tier.CHAIN, this::fillIfRoom);
        floor = Math.max(floor, chain == null ? 0 : chain.frame.depth);
        if (outbox.now >= nextSearch) {
            agenda.visit(Tier.LOST, this::search);
            nextSearch = outbox.now + agenda.groups(Tier.LOST) / SEARCHED_AT_ONCE * SEARCH_GAP_NANOS;
        }
        // Scattered calls lose their depth-first order, so it is done only while memory is ample.
        boolean isRacing = run.isSurging()
                && run.window.nanosFor(run.load.ready()) < LITTLE_WORK_NANOS
                && !run.dealing
                && budget.isAmple();
        Gift gift = isRacing && run.tasks.size() < run.window.size ? new Gift(Submit.MAX_TASKS) : null;
        scattered = gift;
        expected += gift == null ? 0 : Math.max(0, recentlyScattered - SCATTERED_WINDOWS * run.window.size);
        agenda.visit(Tier.LOST, this::fillWindow);
        // Its own share of what it scattered goes before their siblings. If those took the window, the tasks would
        // stay, and so it would never scatter again.
        int shared = isRacing && gift == null ? run.tasks.depth() : -1;
        agenda.visit(Tier.NEW, group -> group.frame.depth > shared && fillWindow(group));
        int excused = run.blocked.excused();
        if (excused > 0) {
            expected -= excused;
            agenda.visit(Tier.NEW, group -> !run.blocked.isNew(group) || fillWindow(group));
            expected += excused;
        }
        if (gift != null && !gift.tasks.isEmpty()) {
            outbox.send(new WorkMessage.Scatter(run.id, gift.tasks), 0);
            headStart.scattered(run.held - run.load.ready() - run.load.running(), outbox);
        }
    }

    /** For a request that has passed the window before, and waits only for memory. */
    private boolean fillIfRoom(MapItems group) {
        long room = group.tier == Tier.CHAIN
                ? chains(group.frame.depth) - growing
                : run.lane.admissible(group.bytesEach, group.tier == Tier.FOR_HOLDER);
        if (!group.queued.isEmpty() && room > underWay()) {
            calls.openNow(agenda.takeFirst(group));
        }
        return false;
    }

    /** New work may have filled the window, so the search for lost calls has one of its own. */
    private boolean search(MapItems group) {
        Lineage lineage = run.lost.lineageOf(group.frame);
        if (lineage != null && run.asking < lineage.searchWidth() && isNext(lineage.rank())) {
            int most = (int) Math.min(lineage.searchWidth(), allowed(group.frame.depth));
            for (; run.asking < most && !group.queued.isEmpty(); lineage.asked++) {
                calls.open(agenda.takeFirst(group));
            }
            if (run.asking < most && group.queuedTurns() == 0 && group.untouched() > 0) {
                group.queueTurn();
            }
        }
        return true;
    }

    private boolean fillWindow(MapItems group) {
        boolean isCell = group.queued.size() <= CLAIM_BURST && run.lattice.includes(group.frame);
        boolean isUnpaced = isCell || (run.lattice.isUnfolding() && group.frame.depth > Budget.SHALLOW);
        IntSupplier room = () -> room(group.frame.depth, group);
        for (int taken = 0; !group.queued.isEmpty() && room.getAsInt() > 0; taken++) {
            if (scattered == null && agenda.openRows(group, calls.rows, room.getAsInt())) {
                continue;
            }
            if (taken % LOOK_AHEAD == 0) {
                // This lets the trips to memory for the next few requests overlap.
                calls.prefetcher.beforeOpening(group.queued.first(Math.min(LOOK_AHEAD, room.getAsInt())));
            }
            if (scattered != null && scattered.hasRoom() && !isCell) {
                scattered.add(loans.lend(agenda.takeFirst(group)));
                expected++;
                recentlyScattered++;
            } else if (isUnpaced || run.asking < mostAsking(group.queued.firstCallee())) {
                calls.open(agenda.takeFirst(group));
            } else {
                isPaced = true;
                return false;
            }
        }
        int left = room.getAsInt();
        if (left > 0) {
            queueTurns(group, left);
        }
        return room.getAsInt() > 0;
    }

    private boolean hasRoomForTask() {
        long bytes = run.tasks.bytesEach;
        if (bytes > 0) {
            return run.lane.admissible(bytes, false) > underWay();
        }
        if (run.tasks.hasLost()
                && run.lost.mayLead()
                && run.asking < CLAIM_BURST * engine.slots()
                && isNext(run.tasks.rank())) {
            return allowed(1) > 0;
        }
        if (run.tasks.depth() > Budget.SHALLOW && (run.lattice.isUnfolding() || run.chains.areShared())) {
            return room(1, null) > 0;
        }
        if (headStart.holdsBack(run.tasks.size(), run.load.ready(), outbox.now)) {
            return false;
        }
        return room(1, null) > 0 && recentTasks < mostTasks();
    }

    private long mostTasks() {
        return budget.partOf(run.window.sizeInTasks());
    }

    /** Whether lost work of a rank would soon have a slot. */
    private boolean isNext(int rank) {
        int most = CLAIM_BURST * engine.slots();
        return run.lane.lostStepsUpTo(rank, most) < most;
    }

    /** The steps that will soon be on a slot. */
    private int underWay() {
        return run.asking + expected - run.load.blocked();
    }

    /** How many more steps may be opened at a depth. The agenda's last few are opened only for want of other work. */
    private int room(int depth, @Nullable MapItems group) {
        boolean isStock = group != null && agenda.queued() + agenda.untouched <= run.stock();
        long most = Math.min(isStock ? run.window.least : run.window.size, mostSteps);
        return (int) Math.min(most, allowed(depth)) - run.asking - expected;
    }

    private long allowed(int depth) {
        long chains = budget.mostChains(run.stepNanos()) - growing + run.load.blocked();
        return depth < floor || run.lattice.holdsBack(depth) ? 0 : Math.min(width(depth), chains);
    }

    /** How many chains may grow at a depth. It is never none for long, or the memory that they hold would not be freed. */
    private long chains(int depth) {
        // One of a lattice's far cells may go on while nothing ends, since the cells at its front may need that.
        long most = !run.lattice.holdsBack(depth) ? Math.max(1, width(depth)) : run.committing > 0 ? 0 : 1;
        return Math.min(most, budget.mostChains(run.stepNanos()));
    }

    /** The cells of a lattice have most of their callees in common, so each is not the top of a chain of its own. */
    private long width(int depth) {
        return run.lattice.isUnfolding() ? Integer.MAX_VALUE : budget.width(depth);
    }

    /**
     * The window goes by the run's usual step, and one function may take far longer. If it waits before it works, all
     * the calls of it that a worker begins are that worker's for good, so they are claimed a few round trips' worth at
     * a time. That gives {@link ParkedParentDetector} time to notice.
     */
    long mostAsking(Callee callee) {
        long burst = (long) CLAIM_BURST * engine.slots();
        return burst + burst * outbox.roundTrip / Math.max(1, callee.claimNanos(outbox.now));
    }

    /** Queues enough turns of a group's lambda to make about this many requests, or to use the idle slots. */
    void queueTurns(MapItems group, int requests) {
        int each = group.requestsPerTurn();
        int untouched = group.untouched();
        int turns = Math.min(untouched, Math.max(Math.ceilDiv(requests, each), engine.idleSlots()));
        for (int queued = group.queuedTurns(); queued < turns; queued++) {
            group.queueTurn();
        }
        expected += Math.min(untouched, turns * each);
    }

    /** @param forced it is to begin however short memory is */
    void start(Task task, boolean forced) {
        if (run.unwanted.dismisses(task)) {
            return;
        }
        Attempt frame = run.frameFor(task);
        frame.forced = forced;
        run.lane.start(frame, false);
        run.window.taskStarted();
        recentTasks++;
        expected++;
    }

    /** A step has been queued since the lane's load was read. */
    void expect() {
        expected++;
    }

    /** Whether nothing of the run is moving here. */
    boolean isStill() {
        return run.load.running() + growing + run.committing + underWay() == 0;
    }

    /** How long it can do without a turn, if no news comes. */
    long pause() {
        if (growing > 0 && run.unheardSteps() > 0) {
            return 0;
        }
        long pause = run.window.patience > 0 ? run.window.patience : Scheduler.LEISURE_NANOS;
        boolean paced = recentlyScattered > 0 || (!run.tasks.isEmpty() && recentTasks >= mostTasks());
        return paced ? Math.min(pause, recentUntil - outbox.now) : pause;
    }
}
