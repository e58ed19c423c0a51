package dev.knotwork.cli.program;

import dev.knotwork.client.Call;
import dev.knotwork.code.ahead.Forecast;
import dev.knotwork.code.ahead.Lookahead;
import dev.knotwork.code.hooks.Routine;
import org.jspecify.annotations.Nullable;

/** The plain calls that one thread of {@code main} has sent before reaching them. */
final class MainLookahead extends Lookahead<RecentCalls.Name, MainLookahead.Early> {
    private final MainDispatcher dispatcher;
    private final RecentCalls recent;

    /** The call that the thread is waiting for. If that fails, a repeat of it must be a new try. */
    private RecentCalls.@Nullable Name awaited;

    static final class Early {
        private final Routine function;
        private Call call;

        /** Null if it was answered here, or once the thread has taken it. */
        private MainDispatcher.@Nullable Sent sent;

        private Early(Routine function, Call call) {
            this.function = function;
            this.call = call;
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
        MainDispatcher.Sent sent = early == null ? null : early.sent;
        if (early != null && sent != null) {
            early.sent = null;
            call.follow(sent.call());
            return new MainDispatcher.Sent(call, sent.sample());
        }
        sent = dispatcher.send(function, call);
        beforeWaiting(isLocked);
        return sent;
    }

    @Override
    protected Early prepare(Routine function, @Nullable Object[] arguments) {
        function.checkStatics();
        return new Early(function, dispatcher.encode(function, arguments));
    }

    @Override
    protected RecentCalls.Name keyOf(Early early) {
        return RecentCalls.Name.of(early.function, early.call);
    }

    @Override
    protected boolean start(Early early) {
        Call same = recent.peek(early.function, early.call);
        if (same != null) {
            early.call = same;
        } else if (!keyOf(early).equals(awaited)) {
            early.sent = dispatcher.send(early.function, early.call);
        }
        return early.sent != null;
    }

    @Override
    protected long bytesOf(Early early) {
        return early.call.heldBytes();
    }

    @Override
    protected @Nullable Object resultOf(Early early) {
        return early.call.isSaved() ? early.call.result() : PENDING;
    }

    @Override
    protected void notice(String message) {
        dispatcher.notice(message);
    }
}
