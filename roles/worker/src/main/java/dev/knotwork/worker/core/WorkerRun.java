package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Agenda.Tier;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker's share of one run: its parts, and the counts that they have in common. */
final class WorkerRun {
    /** While calls are dealt, at least this many parents for each slot may park at once, even in a new, narrow window. */
    private static final int DEALT_PARENTS = 64;

    /** For each slot. */
    private static final int STOCK = 2;

    /** A call that has been waited for so long has much work beneath it, and so may those that follow it. */
    private static final int OLD_ROUND_TRIPS = 8;

    /** A thief asks for half of the stock at most. If it does, the stock doubles, until none has come for this long. */
    private static final long DEMAND_NANOS = 250_000_000;

    private static final long LONG_STEP_NANOS = 5_000_000;

    final long id;
    final Lane lane;
    final Window window;
    final Budget budget;
    final Agenda agenda;
    final Starter starter;
    final ParkedParentDetector surge;
    /** See {@link dev.knotwork.protocol.WorkMessage.OpenRun#ended}. */
    boolean hasEnded;

    final IdleTimeWork idleTimeWork = new IdleTimeWork();
    final FanOut fanOut = new FanOut();
    final Lattice lattice = new Lattice(this);
    final FairDeal deal;
    final Chains chains;
    final Pauses pauses = new Pauses();
    final DueWork due;
    final BlockedWindow blocked;
    final UnwantedWork unwanted;
    final LostWork lost;
    final Announcer announcer;
    final Hurry hurry;
    final DoorWaits doors;
    final TaskQueue tasks = new TaskQueue();
    final Set<Attempt> taskFrames = new LinkedHashSet<>();

    /** Those of which some are open, from the oldest, and the one that takes the next. */
    final SequencedSet<AskedRows> askedRows = new LinkedHashSet<>();

    private @Nullable AskedRows rowsToAsk;

    /** Its slots were short of work in the last turn, so threads that wait are to look for more. */
    private boolean looksAhead;

    private final Engine engine;
    final Calls calls;
    private final Loans loans;
    final Outbox outbox;

    /** How many of its calls are in these three states. */
    int asking;

    int held;
    int committing;

    /** How many of its calls have failed here, and are left to others. It takes no more meanwhile, or it would steal those. */
    int handedOver;

    /** The lane's load at the start of this turn. */
    Lane.Load load;

    /** How many steps had ended before this turn took their news. */
    private long heardSteps;

    /** See {@link FairDeal}. */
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

    /** The stock that recent thieves have called for. */
    private int demand;

    private long demandUntil;

    WorkerRun(long id, Engine engine, Calls calls, Loans loans, Outbox outbox, WorkerBudget total) {
        this.id = id;
        this.engine = engine;
        this.calls = calls;
        this.loans = loans;
        this.outbox = outbox;
        lane = engine.lane(id);
        load = lane.load();
        budget = new Budget(total, outbox);
        agenda = new Agenda(id, engine.slots());
        window = new Window(engine.slots());
        surge = new ParkedParentDetector(engine.slots());
        deal = new FairDeal(engine.slots());
        chains = new Chains(this, engine.slots());
        starter = new Starter(this, engine, calls, loans, outbox);
        due = new DueWork(this, engine, calls, loans, outbox);
        blocked = new BlockedWindow(this, engine);
        unwanted = new UnwantedWork(this, calls, outbox);
        lost = new LostWork(this, calls, outbox, engine.slots());
        announcer = new Announcer(this, outbox, engine.slots());
        hurry = new Hurry(outbox, engine.slots());
        doors = new DoorWaits(engine.slots());
        window.update(load, outbox, true, false);
    }

    /**
     * Changes how many of its calls are in a state.
     *
     * @param since the {@linkplain #tick tick} in which they came to it
     */
    void count(Call.State state, int change, int resultBytes, int since) {
        if (state == Call.State.ASKED || state == Call.State.COMMITTING) {
            budget.backlog.count(since, change);
        }
        if (state == Call.State.ASKED) {
            asking += change;
        } else if (state == Call.State.HELD) {
            held += change;
        } else if (state == Call.State.COMMITTING) {
            committing += change;
            budget.countUnsaved(change, resultBytes);
        }
    }

    int tick() {
        return budget.backlog.tick(outbox.now);
    }

    /** A claim has been answered without bringing work. */
    void askedInVain(Callee callee) {
        callee.sawDuplicate();
        window.askedInVain();
        lattice.sawDuplicate();
    }

    /** One of its requests has joined a call that is under way. */
    void joined(Callee callee) {
        callee.sawDuplicate();
        window.requestJoined();
        lattice.sawDuplicate();
    }

    void bodyEnded(boolean hasWaited) {
        window.callEnded();
        callEndedAt = outbox.now;
        if (hasWaited) {
            surge.parentEnded();
        }
    }

    /** One of its calls has the value that the shard keeps. */
    void saved(int bytes) {
        window.valueCame(bytes);
        budget.resultSaved();
    }

    /** Whether it has nothing at all to do here. */
    boolean isEmpty() {
        return budget.used == 0 && tasks.isEmpty() && agenda.isEmpty() && load.ready() + load.running() == 0;
    }

    /** Whether it has been taking on work too fast. While calls are dealt, it works in bursts of a window. */
    boolean isSurging() {
        return held > 0 && surge.isHigh(dealing ? Math.max(2 * window.size, DEALT_PARENTS * engine.slots()) : 0);
    }

    /** See {@link Attempt#descends}. Long steps are better left where a thief can take them. */
    boolean keepsDescending() {
        return (lattice.isUnfolding() || chains.areUnderWay()) && stepNanos() < LONG_STEP_NANOS;
    }

    /** Whether something of it that holds much memory waits for more. */
    boolean waitsForMemory() {
        return agenda.waitsForMemory() || !pauses.isEmpty() || tasks.bytesEach > 0;
    }

    /** Whether so much does that more would only join it. */
    boolean isFull() {
        return agenda.large() + (tasks.bytesEach > 0 ? tasks.size() : 0) >= Agenda.SHUFFLED * engine.slots();
    }

    void abstain(long nanos) {
        abstainUntil = Math.max(abstainUntil, outbox.now + nanos);
    }

    /** How long its steps take on average. */
    long stepNanos() {
        return window.nanosFor(engine.slots());
    }

    int unheardSteps() {
        return (int) (load.steps() - heardSteps);
    }

    /** Comes in each turn, and when the control leader's word changes. Deep recursions wait for each hop, and have rules of their own. */
    void reviewDeal() {
        // On one machine no hub is short of time, and patience would only delay the last parents' results, level by
        // level.
        boolean mayLast = dealing && !outbox.local && !chains.areUnderWay() && !lattice.isUnfolding();
        dealing = deal.lasts(mayLast, tasks, outbox.now);
    }

    /** Comes before the turn takes the slots' news. */
    void beginTurn() {
        measure();
        heardSteps = load.steps();
        budget.bodyBytes = Attempt.BYTES + lane.stackBytes();
    }

    void measure() {
        load = lane.load();
        window.update(load, outbox, load.ready() < engine.idleSlots(), plenty);
        if (lattice.isUnfolding()) {
            window.widen();
        }
        window.patience = Math.max(window.patience, hurry.leastPatience(asking + committing));
        lane.pace(window.patience, Math.max(1, stepNanos()), load.ready());
    }

    /** Starts what there is room for, and then what cannot wait for room. */
    void fill() {
        surge.update(Math.max(0, held - load.ready() - load.running()), window.callNanos(), outbox.now);
        starter.fill();
        lookAhead();
        boolean takesTasks = dealing && !isSurging() && !budget.seemsEndless();
        plenty = (takesTasks || (agenda.queued() > stock() && !starter.isPaced && window.isProven))
                && budget.width(agenda.deepest()) >= window.size
                && !waitsForMemory();
        due.unblock();
        blocked.look();
    }

    /** How many of its shallowest calls it keeps on offer to thieves, for as long as it has other work. */
    int stock() {
        return deal.hasBacklog || lattice.isUnfolding()
                ? 0
                : Math.max(STOCK * engine.slots(), outbox.now < demandUntil ? demand : 0);
    }

    /** Has waiting threads look for their next calls: any if the slots are short of work, and old ones for the stock. */
    private void lookAhead() {
        if (budget.seemsEndless()) {
            return;
        }
        // What a cramped lattice has queued is mostly held back.
        long queued = lattice.isCramped() ? 0 : agenda.queued() + agenda.untouched + tasks.size();
        // Other runs' work feeds the slots too, and what the budget would not let it start is not worth finding.
        long enough = Math.min(budget.partOf(window.least), budget.mostSteps(this));
        long lack = (deal.hasBacklog && window.patience > 0 ? 0 : enough) - load.ready() - asking - queued;
        idleTimeWork.review(outbox.now);
        looksAhead = lack > 0;
        wakeToLook((int) (lattice.isUnfolding() ? lack : Math.min(lack, 2L * engine.slots())), outbox.now);
        wakeToLook(
                (int) Math.min(stock() - queued, Math.max(2, stock() / 8)),
                outbox.now - OLD_ROUND_TRIPS * outbox.roundTrip);
    }

    private void wakeToLook(int count, long since) {
        while (count > 0 && !askedRows.isEmpty() && askedRows.getFirst().openedAt <= since) {
            calls.rows.expand(askedRows.getFirst());
        }
        idleTimeWork.wake(count, since, outbox.now);
    }

    /** Whether it is so busy that nobody will hurry a plain call, or have its thread look ahead. */
    boolean takesAskedRows() {
        return window.patience > 0 && !looksAhead;
    }

    AskedRows rowsToAsk() {
        if (rowsToAsk == null || rowsToAsk.isFull()) {
            rowsToAsk = new AskedRows(this);
        }
        return rowsToAsk;
    }

    /** For a run with nothing left here. Its rows would keep their functions' program in memory. */
    void forgetRows() {
        rowsToAsk = null;
    }

    Attempt frameFor(Task task) {
        Attempt frame = new Attempt(this, task.depth(), Attempt.BYTES, null, task);
        budget.use(frame.bytes);
        frame.timesSetAside = calls.retries.copies.timesSetAside;
        lost.place(frame, task);
        taskFrames.add(frame);
        deal.count(task, 1, outbox.now);
        return frame;
    }

    /** Answers all that a closed frame has not opened yet, so that its threads unwind. */
    void abandon(MapItems group) {
        group.abandon();
        openAll(group);
    }

    /** For a frame whose requests are all answered at once, so that they need no room. */
    void openAll(MapItems group) {
        while (!group.queued.isEmpty()) {
            calls.open(agenda.takeFirst(group));
        }
        agenda.recount(group);
    }

    /** How many unstarted calls it could give away, counting those that lambdas have yet to make or not. */
    long unstarted(boolean withUntouched) {
        return tasks.size()
                + agenda.queued()
                + agenda.queued(Tier.LARGE)
                + (withUntouched ? agenda.untouched : 0)
                + load.unstarted();
    }

    /** Gives away up to so many calls: first those with the most work beneath them, and last those it has claimed. */
    List<Task> give(int count) {
        demand = Math.min(Math.max(stock(), 4 * count), window.size / 2);
        demandUntil = outbox.now + DEMAND_NANOS;
        Gift gift = new Gift(count);
        while (gift.hasRoom() && !tasks.isEmpty()) {
            gift.add(tasks.removeLast());
        }
        agenda.visitForThief(group -> {
            while (gift.hasRoom() && !group.queued.isEmpty()) {
                gift.add(loans.lend(agenda.takeLast(group)));
            }
            if (budget.hasRoom() && group.queued.size() < count && gift.promised < count) {
                gift.promised += group.untouched();
                starter.queueTurns(group, count);
            }
            return gift.hasRoom();
        });
        for (Attempt frame; gift.hasRoom() && (frame = lane.takeBack()) != null; ) {
            gift.add(loans.lend(frame));
        }
        return gift.tasks;
    }

    /** Drops everything. Threads that are under way unwind by themselves. */
    void close() {
        tasks.clear();
        List.copyOf(taskFrames).forEach(calls::close);
        if (budget.used != 0) {
            calls.closeAll(this);
        }
        pauses.sweep();
        lane.close();
    }
}
