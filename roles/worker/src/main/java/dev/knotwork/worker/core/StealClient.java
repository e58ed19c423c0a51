package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import java.util.List;

/** A worker's place in one run's market: how much it asks for, how much it offers, and when to say so. */
final class StealClient {
    /** Slots go idle and busy all the time, so a change in that alone is told no more often than this. */
    static final long IDLE_NEWS_NANOS = 10_000_000;

    /** While a run has nothing here, that news is only of other runs' work. It then comes ever more seldom, up to this. */
    private static final long RAREST_IDLE_NEWS_NANOS = 1_280_000_000;

    private static final long REST_NANOS = 100_000_000;

    private static final int MOST_WANTED = 4096;

    /** How long a batch of tasks is taken as a sign that as many again are to be had. */
    private static final long SUPPLY_NANOS = 100_000_000;

    /** Others may be idle, so a worker that comes to have calls to spare says so this many times sooner. */
    private static final int OFFER_HASTE = 8;

    final WorkerRun run;
    private final Engine engine;
    private final Outbox outbox;
    private final Provisions provisions = new Provisions();

    private long receivedOnLink;
    private long receivedEver;

    /** The largest recent batch. A steal takes at most half, so its victim had as many left. */
    private int supply;

    private long supplyUntil;

    /** What the hub believes. */
    private int toldWant;

    private int toldSpare;
    private boolean toldIdle;
    private long toldAt;
    private long restsFrom;
    private long idleNewsNanos = IDLE_NEWS_NANOS;

    /** The last thief got nothing, so lambdas that have not been run may make no calls at all. */
    private boolean barren;

    /** The worker is draining, so it wants nothing and keeps nothing. */
    private boolean withdrawn;

    StealClient(WorkerRun run, Engine engine, Outbox outbox) {
        this.run = run;
        this.engine = engine;
        this.outbox = outbox;
    }

    /** The hub is new. Whoever dealt the unstarted tasks deals them again. */
    void linkClosed() {
        run.tasks.clear();
        receivedOnLink = 0;
        forgetTold();
    }

    /** The hub believes nothing yet, whatever was said while there was no link. */
    void forgetTold() {
        wake();
        toldWant = 0;
        toldSpare = 0;
    }

    /** The run has work here, or some news of it has come. */
    void wake() {
        restsFrom = outbox.now + REST_NANOS;
    }

    /** Whether it has had neither for a while. Every open run is open on every worker, so most need not have every turn. */
    boolean isResting() {
        return outbox.now >= restsFrom;
    }

    void take(List<Task> tasks) {
        run.tasks.addAll(tasks);
        provisions.received(tasks);
        receivedOnLink += tasks.size();
        receivedEver += tasks.size();
        if (2 * tasks.size() >= supply()) {
            supply = Math.max(supply(), tasks.size());
            supplyUntil = outbox.now + SUPPLY_NANOS;
        }
        toldWant = Math.max(0, toldWant - tasks.size());
        toldIdle = false;
    }

    void give(int count) {
        run.measure();
        int spare = spare(true);
        List<Task> tasks = run.give(Math.min(count, engine.isStuck() ? spare : Math.ceilDiv(spare, 2)));
        barren = tasks.isEmpty();
        outbox.send(new WorkMessage.Tasks(run.id, tasks), 0);
        run.measure();
        tell(0);
    }

    /** Leaves the market as a taker, and hands back the tasks that have not started. */
    void withdraw() {
        withdrawn = true;
        if (!run.tasks.isEmpty()) {
            tell(0);
            outbox.send(new WorkMessage.Tasks(run.id, run.give(Math.min(run.tasks.size(), MOST_WANTED))), 0);
        }
    }

    /** Tells the hub of any change that matters. Returns whether one is being held back. */
    boolean update() {
        barren &= run.agenda.queued() == 0;
        int want = want();
        if (toldWant > 0 && inHand() < supply()) {
            // If the next batch does not come in a round trip there is none, and others may need part of this one.
            supplyUntil = Math.min(supplyUntil, outbox.now + run.window.patience + outbox.roundTrip);
        }
        boolean idleChanged = want > 0 && isIdle() != toldIdle;
        idleNewsNanos = run.isEmpty() ? idleNewsNanos : IDLE_NEWS_NANOS;
        if (want > 2 * toldWant
                || (want == 0 && toldWant > 0)
                || (!run.deal.hasBacklog && magnitude(spare(!barren)) != magnitude(toldSpare))
                || (idleChanged && outbox.now >= toldAt + idleNewsNanos)) {
            idleNewsNanos = Math.min(2 * idleNewsNanos, RAREST_IDLE_NEWS_NANOS);
            boolean firstOffer = !run.deal.hasBacklog && toldSpare == 0 && spare(!barren) > 0;
            tell(run.window.patience / (firstOffer ? OFFER_HASTE : 1));
            return false;
        }
        return idleChanged;
    }

    void tell(long patience) {
        toldWant = want();
        toldSpare = spare(!barren);
        toldIdle = isIdle();
        toldAt = outbox.now;
        outbox.send(new WorkMessage.Demand(run.id, toldWant, toldSpare, toldIdle, receivedOnLink), patience);
    }

    private boolean isIdle() {
        return !withdrawn && inHand() < engine.idleSlots();
    }

    private long inHand() {
        Lane.Load load = run.load;
        return run.asking + load.ready() - load.unstarted() + load.blocked() + run.unstarted(true);
    }

    private int want() {
        if (run.handedOver > 0) {
            return 0;
        }
        boolean stuckHere = engine.isStuck() && run.load.running() > 0;
        boolean abstains = outbox.now < run.abstainUntil
                || run.waitsForMemory()
                || run.budget.isOnlyForDue()
                || run.lattice.isCramped();
        if (run.deal.hasBacklog ? run.isFull() : abstains) {
            return 0;
        }
        boolean isShort = run.deal.hasBacklog
                ? run.agenda.queued() + run.agenda.untouched < run.window.size
                : inHand() <= Math.max(run.window.keep / 2, supply() - 1) && (keep() > 1 || run.load.running() == 0);
        boolean hasTooMany = run.isSurging() && !(run.deal.hasBacklog && run.chains.areShared());
        if (withdrawn || !run.budget.hasRoom() || stuckHere || hasTooMany || !(isShort || isIdle())) {
            return 0;
        }
        // Start small and double, so that the first worker to ask does not take a whole small run.
        long most = Math.min(MOST_WANTED, engine.slots() + receivedEver);
        long lack = Math.min(most, run.window.sizeInTasks())
                + (run.deal.hasBacklog ? run.blocked.extraTasks() : 0)
                - run.tasks.size();
        // On one machine, whatever holds up the control leader holds up the workers too.
        boolean laysIn = run.deal.hasBacklog && !outbox.local;
        long want = laysIn ? provisions.want(lack, run.window.endedTasks(), outbox.now) : lack;
        return Math.clamp(Math.min(want, run.doors.room(outbox.now) - run.tasks.size()), 0, MOST_WANTED);
    }

    private int spare(boolean withUntouched) {
        long keep = withdrawn || engine.isStuck() ? 0 : keep() + engine.idleSlots();
        return Math.clamp(
                run.unstarted(withUntouched) - keep,
                Math.min(run.agenda.queued(), run.stock()),
                Integer.MAX_VALUE / 4096);
    }

    /** While tasks come in large batches it stays a batch ahead, and does not pass them on as soon as they arrive. */
    private int keep() {
        return Math.max(run.window.keep, supply() - 1);
    }

    private int supply() {
        return outbox.now < supplyUntil ? supply : 0;
    }

    private static int magnitude(int count) {
        return Integer.numberOfLeadingZeros(count);
    }
}
