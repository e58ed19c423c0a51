package dev.knotwork.cli.program;

import dev.knotwork.client.Call;
import dev.knotwork.code.ahead.EarlyResults;
import dev.knotwork.code.ahead.Forecast;
import dev.knotwork.code.ahead.Lookahead;
import dev.knotwork.code.hooks.Routine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The plain calls that one thread of {@code main} has sent before reaching them. */
final class MainLookahead extends Lookahead<RecentCalls.Name, MainLookahead.Early> {
    private final MainDispatcher dispatcher;
    private final RecentCalls recent;

    /** The call that the thread is waiting for. If that fails, a repeat of it must be a new try. */
    private RecentCalls.@Nullable Name awaited;

    private final EarlyResults results = new EarlyResults();

    static final class Early {
        private final Routine function;
        private final RecentCalls.Name name;
        private final long bytes;
        private final EarlyResults.Slot<MainDispatcher.Sent> answered;

        /** Its call, until that is answered or the thread has taken it. */
        private volatile MainDispatcher.@Nullable Sent pending;

        private boolean isStarted;

        private Early(Routine function, Call call, EarlyResults results) {
            this.function = function;
            name = RecentCalls.Name.of(function, call);
            bytes = call.heldBytes();
            answered = results.new Slot<>();
            pending = new MainDispatcher.Sent(call, null);
        }

        private void keepAnswer(MainDispatcher.Sent sent) {
            answered.offer(sent, sent.call().heldBytes());
            pending = null;
        }

        private MainDispatcher.@Nullable Sent take() {
            MainDispatcher.Sent sent = pending;
            pending = null;
            MainDispatcher.Sent kept = answered.take();
            return sent != null ? sent : kept;
        }
    }

    MainLookahead(MainDispatcher dispatcher, RecentCalls recent, Forecast forecast) {
        super(forecast, true);
        this.dispatcher = dispatcher;
        this.recent = recent;
    }

    /** Sends a call that the thread has reached, unless it was sent early, and looks for those that will follow. */
    MainDispatcher.Sent send(Routine function, Call call, boolean isLocked) {
        RecentCalls.Name name = RecentCalls.Name.of(function, call);
        awaited = name;
        Early early = reached(name);
        MainDispatcher.Sent sent = early == null ? null : early.take();
        if (sent != null) {
            call.follow(sent.call());
            return new MainDispatcher.Sent(call, sent.sample());
        }
        sent = dispatcher.send(function, call);
        if (early == null || !early.isStarted) {
            beforeWaiting(isLocked);
        }
        return sent;
    }

    @Override
    protected Early prepare(Routine function, @Nullable Object[] arguments) {
        function.checkStatics();
        return new Early(function, dispatcher.encode(function, arguments), results);
    }

    @Override
    protected RecentCalls.Name keyOf(Early early) {
        return early.name;
    }

    @Override
    protected boolean start(Early early) {
        Call call = Objects.requireNonNull(early.pending).call();
        Call same = recent.peek(early.function, call);
        early.pending = null;
        if (same != null) {
            early.keepAnswer(new MainDispatcher.Sent(same, null));
        } else if (!early.name.equals(awaited)) {
            call.markEarly();
            MainDispatcher.Sent sent = dispatcher.send(early.function, call);
            early.pending = sent;
            early.isStarted = true;
            call.whenDone(() -> early.keepAnswer(sent));
        }
        return early.isStarted;
    }

    @Override
    protected void withdraw(Early early) {
        MainDispatcher.Sent sent = early.take();
        if (sent != null) {
            sent.call().withdraw();
        }
    }

    @Override
    protected long bytesOf(Early early) {
        return early.bytes;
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
