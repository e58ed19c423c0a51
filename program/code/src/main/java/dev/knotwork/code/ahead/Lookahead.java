package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.guard.runtime.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one thread has started early, and when it should look for more: at a wait that was not foreseen, and
 * halfway through a window that was full.
 *
 * @param <K> what identifies a call
 * @param <C> a call that has been started
 */
public abstract class Lookahead<K, C> {
    /** Stands for a result that is not to be had yet. */
    protected static final Object PENDING = Unknown.VALUE;

    private static final class Early<C> {
        final C call;

        /** How many calls came before it in the latest pass, or -1 if that did not get to it. */
        int rank;

        boolean isReached;

        /** How many passes in a row have not found it. */
        int misses;

        Early(C call, int rank) {
            this.call = call;
            this.rank = rank;
        }
    }

    /** Without an open {@code java.lang}, calls simply go one at a time. */
    static final boolean AVAILABLE = Object.class.getModule().isOpen("java.lang", Lookahead.class.getModule());

    private static final System.Logger LOG = System.getLogger(Lookahead.class.getName());

    private final Forecast forecast;
    private final boolean inMain;
    private Map<K, Early<C>> early = Map.of();

    /** The keys of the latest pass by rank, and how many of them the thread has left behind. */
    private List<K> foreseen = List.of();

    private int passed;

    /** The latest pass's calls that were dear to encode, for as long as the thread has done only what that foresaw. */
    private Map<CallSighting, Early<C>> sightings = Map.of();

    /** The call that was reached last, whose result may have yet to be taken. */
    private @Nullable C present;

    /** A call has thrown since the thread last reached one that was foreseen. No pass follows an exception. */
    private boolean hasThrown;

    private int window = AheadLimits.FIRST_WINDOW;
    private int refillAt = Integer.MAX_VALUE;

    /** A pass was refused, or stopped at a window that can still grow. */
    private boolean isOwedPass;

    /** Its last pass started a call, so the next is not held to what other threads of its function have wasted. */
    private boolean wasFruitful;

    /** A pass has met a call that it could not start, so results are worth decoding a second time. */
    private boolean needsResults;

    /** How many long passes in a row have come sooner than the one before took, and when the next is not too soon. */
    private int costlyPasses;

    private long restUntil = System.nanoTime();

    /** Since when, for how many calls and why this thread has waited with no other call under way. */
    private long aloneSince;

    private int aloneCalls;
    private final Set<String> alonePlaces = new HashSet<>();
    private @Nullable String complaint;

    /** Null unless it serves all the threads of a pool. Those take turns with it, and reach its calls in any order. */
    private final @Nullable Queue<?> tasks;

    protected Lookahead(Forecast forecast, boolean inMain) {
        this(forecast, inMain, null);
    }

    /** @param tasks a {@link PoolQueue} to look through, in place of the thread's own code */
    protected Lookahead(Forecast forecast, boolean inMain, @Nullable Queue<?> tasks) {
        this.tasks = tasks;
        this.forecast = forecast;
        this.inMain = inMain;
    }

    /** Encodes a call that a pass has found, without starting it. */
    protected abstract C prepare(Routine function, @Nullable Object[] arguments);

    protected abstract K keyOf(C call);

    /** Starts a call, unless its answer is at hand, and returns whether it did. */
    protected abstract boolean start(C call);

    /** Whether a pass that has just started a call must end, since no more can be sent for now. */
    protected boolean isFull() {
        return false;
    }

    /** Takes back a call that was started, and that the thread will not reach. */
    protected abstract void withdraw(C call);

    /** About how much memory a call holds, without its result. */
    protected abstract long bytesOf(C call);

    protected abstract EarlyResults.Slot<?> slotOf(C call);

    /** A new copy of a call's result, or {@link #PENDING}. It throws what the call threw. */
    protected abstract @Nullable Object resultOf(C call) throws Throwable;

    /** A pass has ended, or calls have been withdrawn. */
    protected void flush() {}

    protected abstract void notice(String message);

    /** The call that the thread has now reached, if it was started early. It may look further ahead first. */
    public final @Nullable C reached(K key) {
        Early<C> found = early.get(key);
        if (found == null) {
            if (hasThrown) {
                withdrawAll();
            }
            return null;
        }
        hasThrown = false;
        aloneCalls = 0;
        found.isReached = true;
        present = found.call;
        if (tasks == null) {
            withdrawBefore(found.rank);
        }
        if (slotOf(found.call).isGone()) {
            return null;
        }
        if (found.rank >= refillAt) {
            lookFurther();
            slotOf(found.call).expect(!early.containsKey(key));
        }
        return found.call;
    }

    /** Whether {@link #lookFurther} could find more, although the thread has not moved. */
    public final boolean mayLookFurther() {
        return isOwedPass;
    }

    /** Makes a wider pass. One slow call would otherwise hold back all that lie more than a window behind it. */
    public final void lookFurther() {
        window = Math.min(AheadLimits.MOST_WINDOW, 2 * window);
        look(aloneCalls > 0);
    }

    /** The call that the thread reached last has thrown. */
    public final void threw() {
        hasThrown = true;
    }

    /** Takes back all that the thread has not reached. */
    public final void withdrawAll() {
        hasThrown = false;
        early.values().stream().filter(each -> !each.isReached).forEach(each -> withdraw(each.call));
        early = Map.of();
        foreseen = List.of();
        sightings = Map.of();
        flush();
    }

    /** The thread has jumped over these. */
    private void withdrawBefore(int rank) {
        boolean any = false;
        for (; passed < rank; passed++) {
            Early<C> skipped = early.get(foreseen.get(passed));
            if (skipped != null && !skipped.isReached && !isNeededAgain(slotOf(skipped.call))) {
                early.remove(foreseen.get(passed));
                withdraw(skipped.call);
                any = true;
            }
        }
        if (any) {
            flush();
        }
    }

    /** The thread passes over a call that its cache answers, and the cache may not have it the next time. */
    private static boolean isNeededAgain(EarlyResults.Slot<?> slot) {
        return slot.isRepeated() && slot.take() != null;
    }

    /**
     * The thread has asked for a call that was not started early, and is about to wait for it.
     *
     * @param isLocked it holds a lock, which a callee on another thread might need
     */
    public final void beforeWaiting(boolean isLocked) {
        if (aloneCalls++ == 0) {
            aloneSince = System.nanoTime();
            complaint = null;
            alonePlaces.clear();
        }
        isOwedPass = !isLocked;
        sightings = Map.of();
        if (!isLocked && !forecast.isResting(costlyPasses, restUntil)) {
            long began = System.nanoTime();
            look(aloneCalls > 1 && Integer.bitCount(aloneCalls) == 1);
            long ended = System.nanoTime();
            boolean isCostly = ended - began > AheadLimits.COSTLY_PASS_NANOS;
            costlyPasses = isCostly && (costlyPasses >= AheadLimits.COSTLY_PASSES || began - restUntil < 0)
                    ? costlyPasses + 1
                    : 0;
            restUntil = ended + (ended - began);
        }
        if (aloneCalls > 1
                && forecast.callsInARow(System.identityHashCode(this)) >= AheadLimits.NOTICE_CALLS
                && aloneCalls - alonePlaces.size() >= AheadLimits.NOTICE_CALLS
                && System.nanoTime() - aloneSince > AheadLimits.NOTICE_AFTER.toNanos()) {
            if (isLocked && AVAILABLE && complaint == null) {
                quietly(stack -> complaint = Pass.complaint(Pass.placeOf(stack), Obstacle.LOCK));
            }
            if (complaint != null && tasks == null && forecast.isNews(complaint)) {
                notice(complaint);
            }
        }
    }

    /** @param hasWaited the time for which the thread has been alone may pay for the pass */
    private void look(boolean hasWaited) {
        refillAt = Integer.MAX_VALUE;
        isOwedPass = false;
        long now = System.nanoTime();
        long mostGap = forecast.mostGap(now, wasFruitful);
        if (hasWaited) {
            long earned = (now - aloneSince) / AheadLimits.ALONE_SHARE / AheadLimits.STEP_NANOS;
            mostGap = Math.clamp(earned, mostGap, AheadLimits.MOST_GAP_STEPS);
        }
        Scope scope = Scope.current();
        if (!AVAILABLE || (scope != null && scope.kind() == Scope.Kind.RUNTIME)) {
            return;
        }
        if (mostGap == 0) {
            isOwedPass = aloneCalls > 0;
            return;
        }
        Search search = new Search();
        Pass pass = new Pass(search, inMain, mostGap, forecast);
        quietly(stack -> pass.run(stack, tasks));
        refillAt = pass.isCutShort && !search.found.isEmpty() ? search.found.size() / 2 : Integer.MAX_VALUE;
        isOwedPass = pass.isCutShort
                && search.hasRoom()
                && !search.found.isEmpty()
                && (search.isFull || window < AheadLimits.MOST_WINDOW);
        wasFruitful = search.started > 0;
        early.forEach((key, older) -> {
            older.rank = -1;
            if (search.found.containsKey(key)) {
                return;
            }
            older.misses += search.hasRoom() && !search.isFull ? 1 : 0;
            if (older.isReached) {
                if (older.call != present) {
                    slotOf(older.call).empty();
                }
            } else if (older.misses < AheadLimits.MOST_MISSES && search.found.size() < 2 * window) {
                search.found.put(key, older);
            } else {
                withdraw(older.call);
            }
        });
        flush();
        early = search.found;
        foreseen = search.order;
        sightings = pass.isCutShort ? search.dear : Map.of();
        passed = 0;
        needsResults |= pass.held > 0;
        alonePlaces.add(pass.waitingAt);
        complaint = pass.complaint != null || mostGap == AheadLimits.MOST_GAP_STEPS ? pass.complaint : complaint;
        aloneCalls = search.started > 0 ? 0 : aloneCalls;

        forecast.record(pass, search.started > 0, now, System.nanoTime());
        if (pass.hasGivenUpTooMuch) {
            forecast.needsWholeLoops = true;
            look(hasWaited);
        }
    }

    /** Reads the stack for some work. Whatever goes wrong in a pass, the thread only has fewer calls started. */
    private void quietly(Consumer<List<MethodFrame>> work) {
        Scope scope = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            work.accept(LiveStack.read(forecast));
        } catch (IllegalAccessException | RuntimeException | LinkageError | VirtualMachineError failure) {
            LOG.log(System.Logger.Level.DEBUG, "A pass ended early", failure);
        } finally {
            scope.exit();
        }
    }

    private final class Search implements Pass.Finder {
        final Map<K, Early<C>> found = new HashMap<>();
        final List<K> order = new ArrayList<>();
        final Map<CallSighting, Early<C>> dear = new HashMap<>();
        int started;
        boolean isFull;
        private int seen;
        private long bytes;

        @Override
        public @Nullable Object found(Routine function, @Nullable Object[] arguments, boolean areReal) {
            Early<C> sighted =
                    areReal && !sightings.isEmpty() ? sightings.get(CallSighting.of(function, arguments)) : null;
            C fresh =
                    sighted == null || sighted.isReached || slotOf(sighted.call).isGone()
                            ? prepare(function, arguments)
                            : sighted.call;
            K key = keyOf(fresh);
            seen++;
            Early<C> known = found.get(key);
            if (known != null) {
                slotOf(known.call).expect(false);
            } else {
                Early<C> older = early.get(key);
                if (older != null && slotOf(older.call).isGone()) {
                    slotOf(fresh).replace(slotOf(older.call));
                    older = null;
                }
                known = new Early<>(older == null ? fresh : older.call, found.size());
                found.put(key, known);
                order.add(key);
                slotOf(known.call).expect(true);
                if (older == null && start(fresh)) {
                    started++;
                    isFull = isFull();
                }
                bytes += bytesOf(known.call) + slotOf(known.call).bytes();
                if (areReal && bytesOf(known.call) >= AheadLimits.DEAR_BYTES) {
                    dear.put(CallSighting.of(function, arguments), known);
                }
            }
            try {
                return needsResults ? resultOf(known.call) : PENDING;
            } catch (Throwable thrown) {
                throw Halt.THROWS;
            }
        }

        @Override
        public boolean wantsMore(int held) {
            return found.size() < window && held + seen < 4 * window && hasRoom() && !isFull;
        }

        boolean hasRoom() {
            return bytes < AheadLimits.mostBytesOfThisThread();
        }

        @Override
        public boolean hasWaitedAloneAt(String place) {
            return alonePlaces.contains(place);
        }
    }
}
