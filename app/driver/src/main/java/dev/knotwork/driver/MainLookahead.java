package dev.knotwork.driver;

import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.ahead.EarlyResults;
import dev.knotwork.code.ahead.Forecast;
import dev.knotwork.code.ahead.Lookahead;
import dev.knotwork.code.hooks.Routine;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The plain calls that one thread of {@code main} has sent before reaching them. */
final class MainLookahead extends Lookahead<RecentCalls.Name, MainLookahead.Early> {
    /** While so many early calls are unanswered, a thread that waits looks for no more. */
    private static final int ENOUGH = 8192;

    private final MainDispatcher dispatcher;
    private final RecentCalls recent;

    /** The call that the thread is waiting for. If that fails, a repeat of it must be a new try. */
    private RecentCalls.@Nullable Name awaited;

    private final EarlyResults results = new EarlyResults();
    private final AtomicInteger unanswered = new AtomicInteger();

    /** The thread, while it waits for a chance to look further. */
    private volatile @Nullable Thread waiter;

    static final class Early {
        private final RecentCalls.Name name;
        private final long bytes;
        private final EarlyResults.Slot<MainDispatcher.Sent> answered;

        /** Its call, until that is answered or the thread has taken it. */
        private volatile MainDispatcher.@Nullable Sent pending;

        private boolean isStarted;

        private Early(RecentCalls.Name name, TopLevelCall call, EarlyResults results) {
            this.name = name;
            bytes = call.heldBytes();
            answered = results.new Slot<>();
            pending = new MainDispatcher.Sent(call, null);
        }

        private void keepAnswer(MainDispatcher.Sent sent) {
            answered.offer(sent, Math.max(0, sent.call().heldBytes() - bytes));
            pending = null;
        }

        private MainDispatcher.@Nullable Sent take() {
            MainDispatcher.Sent sent = pending;
            pending = null;
            MainDispatcher.Sent kept = answered.take();
            return sent != null ? sent : kept;
        }
    }

    MainLookahead(MainDispatcher dispatcher, RecentCalls recent, Forecast forecast, @Nullable Queue<?> tasks) {
        super(forecast, true, tasks);
        this.dispatcher = dispatcher;
        this.recent = recent;
    }

    /**
     * Sends a call that the thread has reached, unless it was sent early, and looks for those that will follow.
     *
     * @param pool the one that this thread shares with the others of its pool, if any
     */
    MainDispatcher.Sent send(RecentCalls.Name name, TopLevelCall call, boolean isLocked, @Nullable MainLookahead pool) {
        Early early = reach(name);
        Early ofPool = pool == null ? null : pool.shared(() -> pool.reach(name));
        MainDispatcher.Sent sent = early == null ? null : early.take();
        sent = sent != null || ofPool == null ? sent : ofPool.take();
        // A failure is never saved, and may have come of starting early.
        if (sent != null && !sent.call().hasFailed()) {
            call.follow(sent.call());
            return new MainDispatcher.Sent(call, sent.sample());
        }
        // Its own early calls may fill the window, and never end.
        boolean waits = unanswered.get() == 0 && (pool == null || pool.unanswered.get() == 0);
        sent = dispatcher.send(name.function(), call, waits);
        if (early == null || !early.isStarted) {
            beforeWaiting(isLocked);
        }
        if (pool != null && early == null && ofPool == null) {
            var _ = pool.shared(() -> {
                pool.beforeWaiting(false);
                return null;
            });
        }
        return sent;
    }

    /** Waits for a call for as long as there are later ones to be sent meanwhile. */
    void lookFurtherDuring(TopLevelCall call) {
        while (mayLookFurther() && !call.isDone()) {
            waiter = Thread.currentThread();
            try {
                MainWait.forCall(call, () -> unanswered.get() < ENOUGH && !isFull());
            } finally {
                waiter = null;
            }
            if (!call.isDone()) {
                lookFurther();
            }
        }
    }

    private @Nullable Early reach(RecentCalls.Name name) {
        awaited = name;
        return reached(name);
    }

    private synchronized @Nullable Early shared(Supplier<@Nullable Early> use) {
        return use.get();
    }

    @Override
    protected Early prepare(Routine function, @Nullable Object[] arguments) {
        function.checkStatics();
        TopLevelCall call = dispatcher.encode(function, arguments);
        return new Early(recent.nameOf(function, call), call, results);
    }

    @Override
    protected RecentCalls.Name keyOf(Early early) {
        return early.name;
    }

    @Override
    protected boolean start(Early early) {
        TopLevelCall call = Objects.requireNonNull(early.pending).call();
        TopLevelCall same = recent.peek(early.name);
        early.pending = null;
        if (same != null) {
            early.keepAnswer(new MainDispatcher.Sent(same, null));
        } else if (!early.name.equals(awaited)) {
            call.markEarly();
            MainDispatcher.Sent sent = dispatcher.send(early.name.function(), call, false);
            early.pending = sent;
            early.isStarted = true;
            unanswered.incrementAndGet();
            call.whenDone(() -> {
                early.keepAnswer(sent);
                if (unanswered.decrementAndGet() < ENOUGH && !isFull()) {
                    LockSupport.unpark(waiter);
                }
            });
        }
        return early.isStarted;
    }

    @Override
    protected boolean isFull() {
        return dispatcher.isFull();
    }

    @Override
    protected void withdraw(Early early) {
        MainDispatcher.Sent sent = early.take();
        early.answered.empty();
        if (sent != null) {
            sent.call().withdraw();
        }
    }

    @Override
    protected long bytesOf(Early early) {
        return early.bytes;
    }

    @Override
    protected EarlyResults.Slot<?> slotOf(Early early) {
        return early.answered;
    }

    @Override
    protected @Nullable Object resultOf(Early early) {
        MainDispatcher.Sent sent = early.answered.peek();
        return sent != null && sent.call().isSaved() ? sent.call().result() : PENDING;
    }

    @Override
    protected void notice(String message) {
        dispatcher.notice(message);
    }
}
