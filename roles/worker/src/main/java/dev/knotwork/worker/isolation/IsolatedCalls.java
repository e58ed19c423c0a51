package dev.knotwork.worker.isolation;

import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.values.call.Harm;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.call.Preloader;
import dev.knotwork.worker.call.Programs;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.Isolation;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.restart.Restart;
import dev.knotwork.worker.slot.Inbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which child process runs each attempt that may crash its JVM, and which attempt is to blame when one dies.
 *
 * <p>Nearly all such attempts are sound, and were only on a worker that died. So they start side by side, in the
 * <em>shared</em> child. If that dies, the few that were on its slots move to the <em>solo</em> child, which is given
 * one at a time. An attempt fails only if the solo child dies in it.
 *
 * <p>Each crash narrows the suspects, and the attempts that it clears go back to the worker's own JVM, so that they wait
 * for no further process. The shared child's crash clears the functions that were on none of its slots, and the solo
 * child's clears all but the culprit's. Should a cleared attempt crash too, the worker is restarted, and both the call's
 * count and {@link IsolatedFunctions} keep it here from then on.
 *
 * <p>Nobody waits for the solo child without bound, since its call may never end. Those that are there only for their
 * function's record go to the shared child. For those that need it, the long call starts over in the shared child.
 *
 * <p>It belongs to the scheduler's thread, and changes nothing in the scheduler but through the inbox.
 */
public final class IsolatedCalls implements Isolation, ChildSession.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(IsolatedCalls.class);

    /** A process that a signal has ended has its number added to this for a status. */
    private static final int SIGNALLED = 128;

    private static final int LAST_SIGNAL = 64;

    /** Those that a process brings on itself: SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE and SIGSEGV. */
    private static final List<Integer> OWN_SIGNALS = List.of(4, 5, 6, 7, 8, 11);

    /** A kill from outside says little about the call, unless it keeps happening, as it does for want of memory. */
    private static final int KILLS_FOR_BLAME = 10;

    /** One that runs out of memory again when it has gone first is most likely the cause. */
    private static final int MOST_PARDONS = 1;

    /** The same for a contained one, which then fails uncontained. Each of its callees that needs the solo child may cost one. */
    private static final int MOST_TRIALS = 10;

    /** After this many children in a row that got as far as no call, the waiting attempts fail. */
    private static final int MOST_FALSE_STARTS = 10;

    /** A child may have been damaged by what it ran, so an idle one is not kept. */
    private static final long IDLE_NANOS = 5_000_000_000L;

    /** The number of the crash that all attempts share which ran out of memory in the worker itself. */
    private static final long WORKER_HEAP_FULL = -1;

    /** For this long after a sign that children may be needed, the spares load every function that runs here. */
    private static final long ALERT_NANOS = 5_000_000_000L;

    /** How long one call in the solo child holds up those that could run in the shared one. */
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    /** The same for those that need the solo child. Each further turn is four times as long, so that a late crash is blamed too. */
    private static final long FIRST_TURN_NANOS = 20_000_000_000L;

    private final IsolatedFunctions functions;
    private final SpareChildren spares;
    private final Programs programs;
    private final Inbox inbox;

    /** Those that no child has yet. The scheduler's budget bounds them, as it does all attempts. */
    private final ArrayDeque<IsolatedAttempt> forShared = new ArrayDeque<>();

    private final ArrayDeque<IsolatedAttempt> forSolo = new ArrayDeque<>();
    private @Nullable ChildSession shared;
    private @Nullable ChildSession solo;
    private long now;

    /** When the solo child last took an attempt, or had nothing to do. */
    private long soloFreeAt;

    private long lastId;
    private long crashes;
    private int falseStarts;
    private int maxCrashes;
    private long alertUntil = Long.MIN_VALUE;
    private volatile boolean alert;

    /** After a crash it returns only once a child is ready, so that the worker takes no call that would wait for one. */
    public IsolatedCalls(List<String> command, int slots, IsolatedFunctions functions, Programs programs, Inbox inbox) {
        this.functions = functions;
        this.programs = programs;
        this.inbox = inbox;
        spares = new SpareChildren(command, slots, programs.chunks());
        if (!functions.isEmpty()) {
            alert = true;
            spares.awaitOne();
        }
    }

    @Override
    public boolean covers(Callee callee) {
        return functions.covers(callee);
    }

    /** An attempt is about to run in the worker's own JVM. Any thread may call it. */
    public void observe(Attempt attempt) {
        if (alert) {
            spares.expect(Preloader.orderFor(attempt));
        }
    }

    @Override
    public void run(Attempt attempt) {
        alertUntil = now + ALERT_NANOS;
        spares.expect(Preloader.orderFor(attempt));
        IsolatedAttempt isolated = new IsolatedAttempt(++lastId, attempt);
        if (attempt.hasRunOutOfMemory()) {
            isolated.alone = true;
            isolated.crash = WORKER_HEAP_FULL;
        }
        queueFor(isolated).add(isolated);
    }

    @Override
    public IsolatedAttempt adopt(Attempt nested) {
        return new IsolatedAttempt(++lastId, nested);
    }

    @Override
    public void urge(Attempt attempt) {
        if (shared != null) {
            shared.urge(attempt);
        }
    }

    /** Has the children empty their caches of results. */
    public void dropResults() {
        sessions().forEach(ChildSession::dropResults);
    }

    /** The longest among the worker's own call and those of its children. */
    public LongestCall longest(LongestCall own) {
        return sessions()
                .map(session -> session.longest)
                .reduce(own, BinaryOperator.maxBy(Comparator.comparingLong(LongestCall::nanos)));
    }

    private Stream<ChildSession> sessions() {
        return Stream.of(shared, solo).filter(Objects::nonNull);
    }

    /** Hands waiting attempts to the children. Call it in every turn. */
    public void dispatch(long time) {
        now = time;
        while (!forSolo.isEmpty()
                && (solo == null || !(solo.hasActiveAttempt() || solo.isVacated || solo.isKept(now)))) {
            solo = send(forSolo.remove(), solo);
            soloFreeAt = now;
            if (solo != null && solo.sent == 1) {
                solo.keptUntil = now + PATIENCE_NANOS;
            }
        }
        // Attempts that are sent to a child before it is ready could not go back to the worker in the meantime.
        while (!forShared.isEmpty() && (shared != null || solo == null || spares.hasOneReady())) {
            shared = send(forShared.remove(), shared);
        }
    }

    /**
     * Call it about ten times a second.
     *
     * @param open some run is open
     * @param working see {@link SpareChildren#tick}
     * @param limit how many workers the cluster can now afford to lose to one call
     */
    public void watch(boolean open, boolean working, int limit) {
        functions.expire(now);
        if (limit == 1 && maxCrashes > 1) {
            alertUntil = now + ALERT_NANOS;
        }
        maxCrashes = limit;
        alert = now < alertUntil || !functions.isEmpty();
        if (!open) {
            spares.dropPrograms();
        }
        spares.tick(working, limit == 1);
        spares.preload(!alert);
        takeWaiting(isolated -> isolated.attempt.isClosed()).forEach(this::abandoned);
        shared = watch(shared);
        solo = watch(solo);
        if (solo != null && (solo.hasActiveAttempt() || solo.readySteps > 0)) {
            solo.keptUntil = now + PATIENCE_NANOS;
            relieve(solo);
        } else {
            soloFreeAt = now;
        }
    }

    /** Ends the waits for the solo child that have lasted too long. */
    private void relieve(ChildSession held) {
        if (now - soloFreeAt < PATIENCE_NANOS || held.isVacated) {
            return;
        }
        for (IsolatedAttempt other : takeWaiting(waiting -> !waiting.alone)) {
            other.shares = true;
            forShared.add(other);
        }
        int evictions = held.attempts.values().stream()
                .mapToInt(isolated -> isolated.evictions)
                .max()
                .orElse(0);
        boolean isNeeded = !forSolo.isEmpty() || (held.readySteps > 0 && held.attempts.size() > 1);
        if (isNeeded && now - soloFreeAt >= FIRST_TURN_NANOS << (2 * evictions)) {
            held.isVacated = true;
            held.stop();
        }
    }

    /** Moves the attempt that kept the solo child to the shared one, or all of them if none is known to have. */
    private void evict(List<IsolatedAttempt> running, ChildSession session) {
        for (IsolatedAttempt isolated : running.isEmpty() ? session.attempts.values() : running) {
            LOG.info("{} starts over beside others, since calls are waiting to run alone", isolated.label());
            isolated.evictions++;
            isolated.alone = false;
            isolated.shares = true;
        }
        requeue(session, List.of(), true);
    }

    @Override
    public void finished(IsolatedAttempt isolated, byte[] outcome) {
        isolated.session = null;
        isolated.end();
        inbox.post(Inbox.NO_SLOT, new Inbox.Finished(isolated.attempt, outcome), true);
    }

    @Override
    public void ended(ChildSession session, ChildProcess.Ending ending) {
        if (session != shared && session != solo) {
            return;
        }
        LOG.warn("A child process with {} calls ended with status {}", session.attempts.size(), ending.status());
        boolean wasSolo = session == solo;
        solo = wasSolo ? null : solo;
        shared = wasSolo ? shared : null;
        // A child that ends on purpose is getting rid of an abandoned call that would not stop.
        List<IsolatedAttempt> running = ending.status() == Restart.ON_PURPOSE
                ? List.of()
                : ending.lastCalls().stream()
                        .flatMap(id -> Stream.ofNullable(session.attempts.get(id)))
                        .toList();
        if (session.isVacated && isKill(ending.status())) {
            evict(running, session);
            return;
        }
        boolean pardoned = wasSolo && !running.isEmpty() && pardon(running.getFirst(), session, ending.status());
        requeue(session, running, wasSolo);
        falseStarts = ending.lastCalls().isEmpty() ? falseStarts + 1 : 0;
        if (falseStarts >= MOST_FALSE_STARTS) {
            falseStarts = 0;
            byte[] failure = Outcomes.failure(
                    "A call may have crashed a worker, and no child process to run it in will start. See the worker's log.");
            takeWaiting(_ -> true).forEach(isolated -> finished(isolated, failure));
        } else if (wasSolo && !running.isEmpty()) {
            IsolatedAttempt victim = running.getFirst();
            if (!pardoned) {
                blame(victim, ending);
            } else if (victim.pardons > MOST_TRIALS) {
                forSolo.remove(victim);
                finished(
                        victim,
                        Outcomes.failure(victim.label() + " has ended " + victim.pardons
                                + " child processes, the last with status " + ending.status()
                                + ". It is not contained, since other calls were in them too."));
            }
        } else if (!running.isEmpty() && ending.status() != Restart.EXHAUSTED && !isKill(ending.status())) {
            // A lack of memory is left out, since an attempt that waits may be the one that holds it.
            clear(other -> other.crash == crashes
                    && !functions.isListed(other.function)
                    && running.stream().noneMatch(suspect -> suspect.function == other.function));
        }
    }

    /** Whether a status is that of a signal from outside. */
    private static boolean isKill(int status) {
        int signal = status - SIGNALLED;
        return signal > 0 && signal <= LAST_SIGNAL && !OWN_SIGNALS.contains(signal);
    }

    /**
     * Whether an attempt in which the solo child has ended is to go first in the next one. A contained one's failure is kept,
     * so it must have had the child to itself, and must crash twice, since a watchdog too can send SIGABRT. Any other is
     * pardoned if a neighbour may have held its memory. Shallower ones may be its callers, whose memory counts in plain Java too.
     */
    private static boolean pardon(IsolatedAttempt victim, ChildSession session, int status) {
        boolean wasFull = status == Restart.EXHAUSTED || status == Restart.WENT_ON || status == Restart.CHANGED;
        if (!victim.isContained()) {
            return wasFull
                    && session.attempts.values().stream()
                            .anyMatch(other -> other != victim && other.attempt.depth() >= victim.attempt.depth())
                    && ++victim.pardons <= MOST_PARDONS;
        }
        boolean wasAlone = session.sent == 1;
        if (isKill(status) || (wasAlone && (wasFull || victim.hasCrashedAlone))) {
            return false;
        }
        victim.hasCrashedAlone |= wasAlone;
        victim.pardons++;
        return true;
    }

    /** Queues a dead child's attempts again, with those that were running at the very front. */
    private void requeue(ChildSession session, List<IsolatedAttempt> running, boolean wasSolo) {
        crashes++;
        running.forEach(isolated -> isolated.alone = true);
        Set<IsolatedAttempt> ordered = new LinkedHashSet<>(running);
        ordered.addAll(session.attempts.values());
        session.attempts.clear();
        for (IsolatedAttempt isolated : List.copyOf(ordered).reversed()) {
            isolated.session = null;
            isolated.crash = wasSolo ? isolated.crash : crashes;
            queueFor(isolated).addFirst(isolated);
        }
    }

    private void blame(IsolatedAttempt culprit, ChildProcess.Ending ending) {
        int status = ending.status();
        if (isKill(status) && ++culprit.kills < KILLS_FOR_BLAME) {
            return;
        }
        byte[] failure = switch (status) {
            case Restart.EXHAUSTED -> Harm.MEMORY.provenIn(culprit.label(), "");
            case Restart.WENT_ON -> Outcomes.failure(Harm.caughtIn(culprit.label(), Harm.MEMORY.reason));
            case Restart.CHANGED ->
                Outcomes.failure(
                        culprit.label()
                                + " changed its arguments, or what its lambda has captured, and then ran out of memory."
                                + " On a cluster it has a copy, so its caller would not see the change. Work on a copy of your own.");
            default -> Harm.CRASH.provenIn(culprit.label(), ", with exit status " + status);
        };
        LOG.warn("{}", Outcomes.describe(failure));
        forSolo.remove(culprit);
        finished(culprit, Harm.restingOn(failure, ending.libraries()));
        functions.crashed(culprit.function, now);
        takeWaiting(other -> other.function == culprit.function)
                .forEach(other -> queueFor(other).add(other));
        Predicate<IsolatedAttempt> explained =
                other -> culprit.crash != 0 && other.crash == culprit.crash && !functions.hasCrashed(other.function);
        if (shared != null && shared.isCold()) {
            recall(shared, explained);
        }
        clear(explained);
    }

    /** Takes attempts back from a child, to wait again. */
    private void recall(ChildSession session, Predicate<IsolatedAttempt> which) {
        for (IsolatedAttempt isolated : List.copyOf(session.attempts.values())) {
            if (which.test(isolated)) {
                session.abandon(isolated);
                isolated.session = null;
                forShared.add(isolated);
            }
        }
    }

    /** Sends waiting attempts back to the worker's own JVM. */
    private void clear(Predicate<IsolatedAttempt> which) {
        for (IsolatedAttempt cleared : takeWaiting(which)) {
            cleared.end();
            cleared.attempt.allowInWorker();
            cleared.attempt.lane().start(cleared.attempt, true);
        }
    }

    /** Returns the session, which is a new one if there was none. */
    private @Nullable ChildSession send(IsolatedAttempt isolated, @Nullable ChildSession session) {
        if (isolated.attempt.isClosed()) {
            abandoned(isolated);
            return session;
        }
        if (session == null) {
            LOG.info(
                    "Running calls in a child process, {}",
                    queueFor(isolated) == forSolo ? "one at a time" : "side by side");
            session = new ChildSession(spares.take(), programs, inbox, this, now);
        }
        session.execute(isolated, queueFor(isolated) == forSolo);
        return session;
    }

    /** Ends the attempts that nobody wants any more. Returns the session, or null once it has been stopped. */
    private @Nullable ChildSession watch(@Nullable ChildSession session) {
        if (session == null) {
            return null;
        }
        for (IsolatedAttempt isolated : List.copyOf(session.attempts.values())) {
            if (isolated.attempt.isClosed()) {
                session.abandon(isolated);
                abandoned(isolated);
            }
        }
        if (session.watch(now) > IDLE_NANOS) {
            session.stop();
            return null;
        }
        return session;
    }

    private void abandoned(IsolatedAttempt isolated) {
        finished(isolated, Outcome.ABANDONED.bytes);
    }

    private ArrayDeque<IsolatedAttempt> queueFor(IsolatedAttempt isolated) {
        return isolated.alone || functions.hasCrashed(isolated.function) ? forSolo : forShared;
    }

    private List<IsolatedAttempt> takeWaiting(Predicate<IsolatedAttempt> which) {
        List<IsolatedAttempt> taken = new ArrayList<>();
        forSolo.removeIf(isolated -> which.test(isolated) && taken.add(isolated));
        forShared.removeIf(isolated -> which.test(isolated) && taken.add(isolated));
        return taken;
    }
}
