package dev.knotwork.driver;

import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.CallStream;
import dev.knotwork.client.FailedCalls;
import dev.knotwork.client.Session;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.ahead.Forecast;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.StartCheck;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.json.Turns;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.call.Arguments;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the {@code @Knot} calls of a program that runs here into top-level calls on a cluster. */
public sealed class MainDispatcher implements Dispatcher permits Children, SavedChildren {
    /** How many lambdas of maps may be under way at once. Beyond it their callers run them. */
    private static final int MOST_THREADS = 16_384;

    /** A smaller map may be one of thousands, and says nothing about the size of the run. */
    private static final int LEAST_EXPECTED = 100;

    private final Session session;
    private final CallStream stream;
    private final @Nullable Verifier verifier;
    private final BiConsumer<Integer, Boolean> exit;
    private final RecentCalls recent;
    private final Semaphore mapThreads = new Semaphore(MOST_THREADS);

    /** The locks and class initializers that a thread is inside. A branch on another thread could wait for those. */
    private final ThreadLocal<int[]> held = ThreadLocal.withInitial(() -> new int[1]);

    private final Forecast forecast = new Forecast();
    private final ThreadLocal<MainLookahead> lookahead;
    private final PoolLookaheads pools;

    final MainDeadlocks deadlocks;

    private final Runnable beforeCall;
    private @Nullable Runnable expectEdits;
    private @Nullable TakenCalls taken;
    private volatile Consumer<String> notices = _ -> {};

    private static final ThreadLocal<@Nullable Sequence> SEQUENCE = new ThreadLocal<>();

    private static final ThreadLocal<long[]> WAITS = ThreadLocal.withInitial(() -> new long[1]);

    /** The batch whose item this thread is running. */
    static final ThreadLocal<@Nullable Batch> BATCH = new ThreadLocal<>();

    static {
        StartCheck.install();
        Guard.listen(target -> {
            Sequence sequence = SEQUENCE.get();
            if (sequence != null) {
                sequence.beforeWrite(target);
            }
        });
    }

    /** A call on its way, whose result stands for a branch's. */
    record Sent(TopLevelCall call, Verifier.@Nullable Sample sample) {}

    /**
     * @param beforeCall makes sure that the cluster has the program
     * @param exit is given the status, and whether to halt
     */
    public MainDispatcher(
            Session session,
            boolean patient,
            @Nullable Verifier verifier,
            Runnable beforeCall,
            BiConsumer<Integer, Boolean> exit) {
        this.session = session;
        this.recent = new RecentCalls(session::retirements);
        this.lookahead = ThreadLocal.withInitial(() -> new MainLookahead(this, recent, forecast, null));
        this.pools = new PoolLookaheads(tasks -> new MainLookahead(this, recent, new Forecast(), tasks));
        this.stream = session.stream(patient);
        this.verifier = verifier;
        this.beforeCall = beforeCall;
        this.exit = exit;
        this.deadlocks = new MainDeadlocks(() -> exit.accept(1, true));
    }

    @Override
    public Object attach(Routine routine) {
        return routine;
    }

    @Override
    public @Nullable Object call(Routine function, @Nullable Object[] arguments) {
        return Interrupts.despite(
                () -> unchecked(function::mayNoticeInterrupt), () -> call(function, arguments, null, _ -> {}));
    }

    /** @param onItsWay is given the call once it can be withdrawn */
    final @Nullable Object call(
            Routine function,
            @Nullable Object[] arguments,
            GroupOrder.@Nullable Place position,
            Consumer<TopLevelCall> onItsWay) {
        Sequence sequence = SEQUENCE.get();
        if (sequence != null) {
            sequence.beforeCall(function.mayReadInTurn());
        }
        checkStatics(function, arguments);
        if (expectEdits != null && (sequence == null || !sequence.isAhead()) && unchecked(function::mayReadResources)) {
            expectEdits.run();
        }
        TopLevelCall call = encode(function, arguments);
        if (position != null) {
            position.mark(call);
        } else {
            call.setAhead(sequence != null && sequence.isAhead());
        }
        RecentCalls.Name name = recent.nameOf(function, call);
        TopLevelCall same = recent.find(name);
        try {
            if (same != null) {
                requireAgreement(position, same);
                return resultOf(same);
            }
            beforeWaiting();
            // A pass holds up the pool's other threads, and might need a lock that one of them has.
            MainLookahead pool = mayBranch() && Scope.current() == null ? pools.ofThisThread() : null;
            Sent sent = lookahead.get().send(name, call, !mayLookAhead(), pool);
            onItsWay.accept(sent.call);
            if (mayLookAhead()) {
                lookahead.get().lookFurtherDuring(sent.call);
            }
            if (!endsOutOfTurn(sent) || !hasTurns()) {
                requireAgreement(position, sent.call);
                return receive(sent);
            }
            if (position != null) {
                position.awaitRetry();
            } else if (sequence != null) {
                sequence.awaitTurn();
            }
            return call(function, arguments, position, onItsWay);
        } catch (Throwable thrown) {
            lookahead.get().threw();
            throw thrown;
        } finally {
            if (same == null) {
                recent.keep(name, call);
            }
        }
    }

    private void requireAgreement(GroupOrder.@Nullable Place position, TopLevelCall answered) {
        if (position != null) {
            session.requireAgreement(position.datesWith(answered));
        }
    }

    /** Whether a call that has ended out of turn is made again in its turn. */
    boolean hasTurns() {
        return true;
    }

    boolean mayLookAhead() {
        return held.get()[0] == 0;
    }

    /** Has the run keep its calls. It comes before any. */
    public MainDispatcher recording() {
        taken = new TakenCalls(session.recorder());
        return this;
    }

    /** The program is given this outcome. */
    void took(TopLevelCall call, byte[] outcome) {
        if (!call.restsOn().isEmpty()) {
            session.contained().add(call.restsOn());
        }
        if (taken != null) {
            taken.add(call, outcome);
        }
    }

    /** Names what must run wherever the program may have edited a resource. It comes before any call. */
    void announceEditsTo(Runnable listener) {
        expectEdits = listener;
    }

    /** This thread has come to the end of its item. */
    void withdrawEarlyCalls() {
        lookahead.get().withdrawAll();
    }

    @Override
    public @Nullable Object prepare(@Nullable Object result) {
        if (result instanceof TailCall tail) {
            tail.function().checkStatics();
        }
        return Dispatcher.super.prepare(result);
    }

    @Override
    public long waits() {
        return WAITS.get()[0];
    }

    static void beforeWaiting() {
        WAITS.get()[0]++;
        Batch batch = BATCH.get();
        if (batch != null) {
            batch.waiting();
        }
    }

    /** Does Knotwork's own work, which may start threads and write files even in the middle of a tried item. */
    public static <T> T unchecked(Supplier<T> work) {
        Scope scope = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            return work.get();
        } finally {
            scope.exit();
        }
    }

    /** Prints when plain Java would have got this far. */
    static void output(Runnable print) {
        Sequence sequence = SEQUENCE.get();
        if (sequence == null) {
            print.run();
        } else {
            sequence.output(print);
        }
    }

    /** Sends the call that a lambda has ended with, which is ahead of its turn. */
    Sent send(TailCall tail, @Nullable Place place) {
        checkStatics(tail.function(), tail.arguments());
        TopLevelCall call = encode(tail.function(), tail.arguments());
        call.setAhead(true);
        // A draft must never get its turn, since only its adoption may be saved for good.
        call.setPlace(tail.function().step() == Step.DRAFTING ? null : place);
        return send(tail.function(), call);
    }

    /** A call that was prepared was checked then, when plain Java would have made it. */
    private static void checkStatics(Routine function, @Nullable Object[] arguments) {
        if (arguments.length != 1 || !(arguments[0] instanceof Arguments)) {
            Turns.run(function::checkStatics);
        }
    }

    TopLevelCall encode(Routine function, @Nullable Object[] arguments) {
        return unchecked(() -> {
            beforeCall.run();
            TopLevelCall call = Turns.take(() -> new TopLevelCall(
                    function.bundle(), function.nameWithFingerprint(), function.signature(), arguments));
            call.setOpensNoDoor(!function.mayReadOutside());
            HelperRoom.noteArguments(call.keptBytes());
            return call;
        });
    }

    boolean isFull() {
        return stream.isFull();
    }

    Sent send(Routine function, TopLevelCall call) {
        return send(function, call, true);
    }

    /** @param waits whether it first waits for room */
    Sent send(Routine function, TopLevelCall call, boolean waits) {
        stream.admit(call, waits);
        var _ = unchecked(() -> {
            stream.submit(call);
            return call;
        });
        return new Sent(call, verifier == null ? null : verifier.sample(function, call));
    }

    /** Waits for a call, and says whether it must be made again in its turn. */
    static boolean endsOutOfTurn(Sent sent) {
        MainWait.forCall(sent.call);
        return sent.call.endsOutOfTurn();
    }

    /** The result of a call that has ended, and not out of turn. */
    @Nullable
    Object receive(Sent sent) {
        if (sent.sample != null) {
            sent.sample.check();
        }
        return resultOf(sent.call);
    }

    private @Nullable Object resultOf(TopLevelCall call) {
        byte[] outcome = call.awaitOutcome();
        took(call, outcome);
        return Turns.<@Nullable Object>take(() -> call.resultOf(outcome));
    }

    @Override
    public void map(Batch batch) {
        start(batch).run();
    }

    @Override
    public Runnable start(Batch batch) {
        if (batch.isDeferring() && batch.size() >= LEAST_EXPECTED) {
            session.expect(batch.size());
        }
        if (expectEdits != null) {
            expectEdits.run();
        }
        beforeWaiting();
        MainBranches branches = new MainBranches(this, batch, mapThreads);
        branches.start();
        return branches::finish;
    }

    @Override
    public Fork<?> fork(Batch batch) {
        if (expectEdits != null) {
            expectEdits.run();
        }
        return new MainBranches(this, batch, mapThreads).fork();
    }

    @Override
    public @Nullable Sequence sequence() {
        return SEQUENCE.get();
    }

    @Override
    public void setSequence(@Nullable Sequence sequence) {
        SEQUENCE.set(sequence);
    }

    @Override
    public void await(BooleanSupplier condition) {
        boolean interrupted = false;
        while (!condition.getAsBoolean()) {
            interrupted |= Thread.interrupted();
            LockSupport.park(this);
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void usingCache() {
        Sequence sequence = SEQUENCE.get();
        if (sequence != null) {
            sequence.beforeCacheUse();
        }
    }

    @Override
    public boolean isFaultOfCall(Throwable thrown) {
        TopLevelCall call = FailedCalls.behind(thrown);
        Sequence sequence = SEQUENCE.get();
        if (call == null || !call.hasFailed()) {
            return false;
        }
        if (sequence != null) {
            sequence.awaitTurn();
        }
        return true;
    }

    @Override
    public boolean canStartOver() {
        return false;
    }

    @Override
    public RuntimeException conflict(String message) {
        return new KnotworkException(message);
    }

    void notice(String message) {
        notices.accept(message);
    }

    @Override
    public void abort(String message) {
        Scope own = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            // System.err would hold it back for the turn of an outer item.
            new PrintStream(new FileOutputStream(FileDescriptor.err), true, System.err.charset())
                    .println("knotwork: " + message);
            exit.accept(1, true);
        } finally {
            own.exit();
        }
    }

    /** Says where notices go. By default they are dropped. */
    public void sendNoticesTo(Consumer<String> listener) {
        notices = listener;
    }

    /** Adds the requests that were answered here, which the cluster never saw. */
    public RunSummary withRepeats(RunSummary summary) {
        return recent.addTo(summary);
    }

    @Override
    public boolean mayBranch() {
        return held.get()[0] == 0;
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
        Scope scope = Scope.current();
        if (scope != null && scope.kind() == Scope.Kind.TRIAL) {
            throw Scope.refuse("its lambda exits");
        }
        exit.accept(status, halt);
    }
}
