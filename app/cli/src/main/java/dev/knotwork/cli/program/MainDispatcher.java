package dev.knotwork.cli.program;

import dev.knotwork.Fork;
import dev.knotwork.client.Call;
import dev.knotwork.client.CallStream;
import dev.knotwork.client.Session;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.call.Arguments;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the {@code @Knot} calls of a program that runs here into top-level calls on a cluster. */
final class MainDispatcher implements Dispatcher {
    /** How many lambdas of maps may be under way at once, and likewise of forks. Beyond it their callers run them. */
    private static final int MOST_THREADS = 16_384;

    /** A smaller map may be one of thousands, and says nothing about the size of the run. */
    private static final int LEAST_EXPECTED = 100;

    private final Session session;
    private final CallStream stream;
    private final @Nullable Verifier verifier;
    private final BiConsumer<Integer, Boolean> exit;
    private final RecentCalls recent = new RecentCalls();
    private final Semaphore mapThreads = new Semaphore(MOST_THREADS);
    private final Semaphore forkThreads = new Semaphore(MOST_THREADS);

    /** The locks and class initializers that a thread is inside. A branch on another thread could wait for those. */
    private final ThreadLocal<int[]> held = ThreadLocal.withInitial(() -> new int[1]);

    private final Runnable beforeCall;

    /** A call on its way, whose result stands for a branch's. */
    record Sent(Call call, Verifier.@Nullable Sample sample) {}

    /**
     * @param beforeCall makes sure that the cluster has the program
     * @param exit is given the status, and whether to halt
     */
    MainDispatcher(
            Session session,
            boolean patient,
            @Nullable Verifier verifier,
            Runnable beforeCall,
            BiConsumer<Integer, Boolean> exit) {
        this.session = session;
        this.stream = session.stream(patient);
        this.verifier = verifier;
        this.beforeCall = beforeCall;
        this.exit = exit;
    }

    @Override
    public Object attach(Routine routine) {
        return routine;
    }

    @Override
    public @Nullable Object call(Routine function, @Nullable Object[] arguments) {
        checkStatics(function, arguments);
        Call call = encode(function, arguments);
        Call same = recent.find(function, call);
        if (same != null) {
            return same.result();
        }
        try {
            return receive(send(function, call));
        } finally {
            recent.keep(function, call);
        }
    }

    @Override
    public @Nullable Object settle(@Nullable Object result) {
        if (result instanceof TailCall tail) {
            StaticChecks.beforeCall(tail.function());
        }
        return Dispatcher.super.settle(result);
    }

    @Override
    public void waiting(Runnable wait) {
        StaticChecks.takingTurn();
        wait.run();
    }

    Sent send(TailCall tail) {
        checkStatics(tail.function(), tail.arguments());
        return send(tail.function(), encode(tail.function(), tail.arguments()));
    }

    /** A call that was settled was checked then, when plain Java would have made it. */
    private static void checkStatics(Routine function, @Nullable Object[] arguments) {
        if (arguments.length != 1 || !(arguments[0] instanceof Arguments)) {
            StaticChecks.beforeCall(function);
        }
    }

    private Call encode(Routine function, @Nullable Object[] arguments) {
        beforeCall.run();
        return new Call(function.bundle(), function.name(), function.signature(), arguments);
    }

    private Sent send(Routine function, Call call) {
        stream.send(call);
        return new Sent(call, verifier == null ? null : verifier.sample(function, call));
    }

    @Nullable
    Object receive(Sent sent) {
        if (sent.sample != null) {
            sent.sample.check();
        }
        return sent.call.result();
    }

    @Override
    public List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> function, boolean deferring) {
        MainBranches branches = new MainBranches(this, items.toArray(), function, mapThreads);
        if (deferring && branches.size() >= LEAST_EXPECTED) {
            session.expect(branches.size());
        }
        branches.start(mayUseThreads());
        List<@Nullable Object> results = new ArrayList<>(branches.size());
        try {
            for (int index = 0; index < branches.size(); index++) {
                results.add(branches.take(index));
            }
            branches.checks.afterMap();
        } finally {
            branches.abandon();
        }
        return results;
    }

    @Override
    public Fork<?> fork(Supplier<?> branch, boolean deferring) {
        MainBranches one = new MainBranches(this, new Object[1], _ -> branch.get(), forkThreads);
        one.start(mayUseThreads());
        return one.asFork();
    }

    /** Adds the requests that were answered here, which the cluster never saw. */
    RunSummary withRepeats(RunSummary summary) {
        return recent.addTo(summary);
    }

    private boolean mayUseThreads() {
        return held.get()[0] == 0;
    }

    /** Plain Java runs a fork's lambda whether or not it is joined. */
    void awaitForks() {
        forkThreads.acquireUninterruptibly(MOST_THREADS);
        forkThreads.release(MOST_THREADS);
    }

    @Override
    public void initializing(int change) {
        held.get()[0] += change;
    }

    @Override
    public void locking(int change) {
        held.get()[0] += change;
    }

    @Override
    public void exit(int status, boolean halt) {
        exit.accept(status, halt);
    }
}
