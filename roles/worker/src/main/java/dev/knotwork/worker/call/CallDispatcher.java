package dev.knotwork.worker.call;

import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.Lessons;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.PassingFault;
import dev.knotwork.code.inputs.RunningCall;
import dev.knotwork.guard.runtime.CacheWrites;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Origins;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.HeapTrial;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Tally;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Where one program's calls arrive on a worker. */
final class CallDispatcher implements Dispatcher {
    private static final StackWalker STACK = StackWalker.getInstance(
            Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.DROP_METHOD_INFO));

    /** The latest refusal of a call from a thread that is no strand. */
    volatile @Nullable KnotworkException lastStray;

    /** The program's, which its code sees as the context class loader. */
    volatile @Nullable ClassLoader loader;

    final LoadedProgram program;
    final Reload reload = new Reload();
    private final StrandCall runningCall;

    /** The origins of all results that the program has been given. */
    final AtomicReference<Origins> given = new AtomicReference<>(Origins.NONE);

    private final KeyCache<Outcome> cache;

    static {
        Guard.listen(target -> {
            UserStrand strand = UserStrand.current();
            if (strand != null && strand.sequence != null) {
                strand.sequence.beforeWrite(target);
            }
        });
        CacheWrites.listenForHits(() -> {
            UserStrand strand = UserStrand.current();
            if (strand != null && strand.function != null) {
                strand.function.dispatcher.giveCachedFailuresTo(strand.frame);
            }
        });
        CacheWrites.listen(() -> {
            UserStrand strand = UserStrand.current();
            if (strand != null) {
                strand.usingCache(true);
                CallInputs inputs = strand.frame.inputsIfAny();
                if (inputs != null && strand.function != null && strand.initializers == 0) {
                    strand.function.dispatcher.machine().nullMessages.fillingCache(inputs);
                }
            } else if (Scope.current() == null) {
                CallDispatcher nearest = onStack();
                if (nearest != null) {
                    nearest.program.helperCaches.using();
                }
            }
        });
    }

    CallDispatcher(KeyCache<Outcome> cache, LoadedProgram program) {
        this.program = program;
        this.cache = cache;
        this.runningCall = new StrandCall(this, program);
    }

    @Override
    public RunningCall runningCall() {
        return runningCall;
    }

    @Override
    public void mishap(Throwable failure) {
        runningCall.mishap(failure);
    }

    /** That of the innermost program on this thread's stack. Nothing else says for which a pool's thread is working. */
    static @Nullable CallDispatcher onStack() {
        Object nearest = STACK.walk(
                        frames -> frames.map(frame -> frame.getDeclaringClass().getClassLoader())
                                .filter(Hooks.Host.class::isInstance)
                                .findFirst())
                .orElse(null);
        return nearest instanceof Hooks.Host host && host.dispatcher() instanceof CallDispatcher its ? its : null;
    }

    Machine machine() {
        return Objects.requireNonNull(((Machine.Owner) Objects.requireNonNull(loader)).machine());
    }

    Function function(String name) {
        return Function.of(((Hooks.Host) Objects.requireNonNull(loader)).routine(name));
    }

    void giveCachedFailuresTo(Attempt reader) {
        program.cachedFailures.giveTo(reader, machine().footnotes);
    }

    @Override
    public Object attach(Routine routine) {
        return new Function(routine, this, cache);
    }

    @Override
    public @Nullable Object call(Routine routine, @Nullable Object[] arguments) throws Throwable {
        UserStrand strand = UserStrand.current();
        if (strand == null) {
            throw stray(routine.label() + " was called from a parallel stream or another thread inside a @Knot"
                    + " function. Write Knotwork.map or Knotwork.fork in its place.");
        }
        Function function = strand.callee(routine);
        if (strand.sequence != null) {
            strand.sequence.beforeCall(routine.mayReadInTurn());
        }
        Outcome outcome;
        try {
            Arguments passed = request(strand, function, arguments);
            passed.awaitDurable();
            Key key = function.keyOf(passed, strand);
            outcome = function.recall(key);
            if (outcome == null) {
                outcome = Wait.forCall(strand, function, key, passed.bytes());
            }
            outcome = outcome.answering(passed);
        } catch (RuntimeException | Error failure) {
            throw strand.tainted(failure);
        }
        if (outcome.isOutOfTurn() && !strand.frame.isAhead()) {
            Objects.requireNonNull(strand.sequence).awaitTurn();
            return call(routine, arguments);
        }
        if (strand.early != null && Outcomes.isThrown(outcome.bytes)) {
            strand.early.threw();
        }
        return function.deliver(outcome, strand, true);
    }

    /** Checks and counts a strand's request, and returns its arguments encoded. They may not be durable yet. */
    static Arguments request(UserStrand strand, Function function, @Nullable Object[] arguments) {
        if (strand.initializers > 0) {
            throw new KnotworkException(function.label() + " was called from a class initializer. In place of the"
                    + " static field, call the function where its value is needed: it runs only once.");
        }
        if (strand.frame.depth() >= Heap.MAX_DEPTH) {
            throw Outcomes.Failure.TOO_DEEP.exception("Calls are nested too deep at " + function.label()
                    + ": the depth limit is " + Heap.MAX_DEPTH + ". Does the recursion ever end?");
        }
        function.routine.checkStatics();
        function.tally(strand.lane.record).add(strand.slotIndex, Tally.Figure.REQUESTS, 1);
        BodyScope body = BodyScope.running();
        if (body == null) {
            return function.routine.signature().passEarly(arguments);
        }
        body.encoding = true;
        try {
            return function.routine.signature().passEarly(arguments);
        } finally {
            body.encoding = false;
        }
    }

    KnotworkException stray(String message) {
        return stray(new KnotworkException(message));
    }

    KnotworkException stray(KnotworkException refusal) {
        lastStray = refusal;
        program.strayed(refusal);
        return refusal;
    }

    @Override
    public boolean mayBranch() {
        UserStrand strand = UserStrand.current();
        return strand != null && !strand.holdsLock() && strand.initializers == 0;
    }

    @Override
    public void map(Batch batch) {
        UserStrand strand = strand();
        new BodyBranches(strand, batch).finish(strand);
    }

    @Override
    public Runnable start(Batch batch) {
        UserStrand strand = strand();
        BodyBranches branches = new BodyBranches(strand, batch);
        branches.start(strand);
        return () -> branches.finish(strand);
    }

    @Override
    public Fork<?> fork(Batch batch) {
        UserStrand strand = strand();
        Function forker = Objects.requireNonNull(strand.function);
        if (strand.openForks == null) {
            strand.openForks = new OpenForks();
        }
        OpenForks open = strand.openForks;
        open.awaitRoom(strand);
        BodyBranches branches = new BodyBranches(strand, batch);
        BodyFork fork = new BodyFork(forker, open, branches);
        branches.fork = fork;
        if (program.lessons.joinUnderLock.contains(forker.name()) || HeapTrial.isOn(strand.frame)) {
            branches.run(strand);
        } else {
            branches.isOneOfManyForks = batch.isOrdered() && ++strand.forks > ForkCalls.SINGLE;
            branches.start(strand);
        }
        return fork;
    }

    static UserStrand strand() {
        return Objects.requireNonNull(UserStrand.current());
    }

    @Override
    public @Nullable Sequence sequence() {
        UserStrand strand = UserStrand.current();
        return strand == null ? null : strand.sequence;
    }

    @Override
    public void setSequence(@Nullable Sequence sequence) {
        strand().sequence = sequence;
    }

    @Override
    public void await(BooleanSupplier condition) {
        Permit.await(strand(), condition::getAsBoolean);
    }

    @Override
    public long waits() {
        return strand().waits;
    }

    @Override
    public boolean canStartOver() {
        return true;
    }

    /** It replaces any other failure, which may have come of running ahead. */
    @Override
    public RuntimeException conflict(String message) {
        Body.StartOver startOver = new Body.StartOver(message);
        strand().taint = startOver;
        return strand().inherited(startOver);
    }

    @Override
    public Lessons lessons() {
        return program.lessons;
    }

    @Override
    public boolean isAlone() {
        return strand().alone != null;
    }

    @Override
    public void spoil() {
        program.spoil();
    }

    /** Tells the user what is holding the program back. */
    void notice(String message) {
        notice(strand().lane, message);
    }

    static void notice(RunLane lane, String message) {
        byte[] line = ("knotwork: " + message + "\n").getBytes(StandardCharsets.UTF_8);
        lane.record.print(line, 0, line.length);
    }

    @Override
    public void initializing(int change) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.initializers += change;
            program.initializers.addAndGet(change);
        } else if (change < 0) {
            program.helperCaches.keeping();
        }
    }

    @Override
    public void locking(int change) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.locks = Math.max(0, strand.locks + change);
        }
    }

    @Override
    public void unlocked() {
        locking(-1);
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.awaitRoomIfBlocked();
        }
    }

    @Override
    public void usingCache() {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.usingCache(false);
            return;
        }
        Scope scope = Scope.current();
        if (scope == null) {
            program.usingCacheOnOtherThread();
        }
    }

    @Override
    public boolean mayUseCaches() {
        return program.mayUseCaches(UserStrand.current());
    }

    @Override
    public @Nullable Throwable doom(Throwable caught) {
        UserStrand strand = UserStrand.current();
        Throwable taint = strand == null || strand.initializers > 0 ? null : strand.taint;
        if (strand == null || taint == null || taint instanceof PassingFault) {
            return null;
        }
        return Containment.isPassing(strand, caught) ? null : Containment.afterCatching(strand, taint);
    }

    @Override
    public boolean runsBesideOthers() {
        return true;
    }

    @Override
    public @Nullable Routine running() {
        UserStrand strand = UserStrand.current();
        return strand == null || strand.function == null ? null : strand.function.routine;
    }

    @Override
    public void exit(int status, boolean halt) {
        String message = "A @Knot function tried to " + (halt ? "halt" : "exit") + " its JVM, with status " + status
                + ". Throw an exception instead.";
        UserStrand strand = UserStrand.current();
        throw strand == null
                ? stray(message)
                : strand.tainted(Containment.standingForCrash(new KnotworkException(message)));
    }
}
