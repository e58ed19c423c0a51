package dev.knotwork.worker.call;

import dev.knotwork.Fork;
import dev.knotwork.Knotwork;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.deadlock.Suspects;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.RunningCall;
import dev.knotwork.code.load.Program;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.ProgramThreads;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.Survey;
import dev.knotwork.values.Parking;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.content.ChunkStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds all the fields that a refused call would have written, so that its user need not meet them one run at a time.
 * The call is run again in a copy of its program where writes go through. Its callees run in place, and its outcome and
 * the copy are thrown away.
 */
final class FieldSurvey implements Dispatcher, RunningCall {
    private static final long MOST_SECONDS = 20;
    private static final ThreadLocal<@Nullable Sequence> SEQUENCE = new ThreadLocal<>();

    private final boolean acceptsFirstAnswer;
    private volatile boolean ended;

    private FieldSurvey(Routine routine) {
        acceptsFirstAnswer = routine.acceptsFirstAnswer();
    }

    /** The end of the call's error. It is empty unless the call writes to several fields. */
    static String of(Routine refused, byte[] arguments, ChunkStore chunks) {
        FieldSurvey dispatcher = new FieldSurvey(refused);
        Program copy = Program.load(refused.bundle(), chunks, dispatcher);
        Survey survey = ((GuardedLoader) copy.loader()).staticState().survey;
        survey.begin();
        CompletableFuture<Boolean> isWhole = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform()
                .name("survey")
                .daemon()
                .unstarted(() -> isWhole.complete(runsToEnd(copy, refused, arguments)));
        thread.setContextClassLoader(copy.loader());
        thread.start();
        try {
            boolean isAll = Parking.join(isWhole.completeOnTimeout(false, MOST_SECONDS, TimeUnit.SECONDS));
            Set<String> fields = survey.fields().keySet();
            return fields.size() < 2
                    ? ""
                    : " Left to go on, the call writes to " + (isAll ? "" : "at least ")
                            + "these fields. List those that are such caches in " + StaticChecks.VOUCHED + ":\n"
                            + String.join("\n", fields) + "\n";
        } finally {
            dispatcher.ended = true;
            thread.interrupt();
            var _ = ProgramThreads.end(copy.loader());
        }
    }

    private static boolean runsToEnd(Program copy, Routine refused, byte[] arguments) {
        try {
            ((Suspects.Owner) copy.loader()).suspects().initialize();
            Routine routine = copy.routine(refused.name());
            @Nullable Object[] values = routine.signature().decodeArguments(arguments);
            new Scope(Scope.Kind.FUNCTION, routine.label()).enter();
            routine.runBody(values);
            return true;
        } catch (Throwable _) {
            return false;
        }
    }

    @Override
    public Object attach(Routine routine) {
        return routine;
    }

    @Override
    public @Nullable Object call(Routine function, @Nullable Object[] arguments) throws Throwable {
        if (ended) {
            stop();
        }
        return function.runBody(
                arguments.length == 1 && arguments[0] instanceof Arguments encoded
                        ? function.signature().decodeArguments(encoded.bytes())
                        : arguments);
    }

    @Override
    public RunningCall runningCall() {
        return this;
    }

    @Override
    public void mishap(Throwable failure) {}

    @Override
    public boolean mustStop() {
        return ended;
    }

    @Override
    public void stop() {
        throw new KnotworkException("The survey of this call has ended.");
    }

    @Override
    public boolean acceptsFirstAnswer() {
        return acceptsFirstAnswer;
    }

    @Override
    public boolean mayBranch() {
        return false;
    }

    @Override
    public void map(Batch batch) {
        int index = 0;
        while (index < batch.size() && batch.accept(complete(batch.run(index)))) {
            index++;
        }
    }

    @Override
    public Fork<?> fork(Batch batch) {
        return Knotwork.<@Nullable Object>fork(() -> complete(batch.run(0)));
    }

    @Override
    public @Nullable Sequence sequence() {
        return SEQUENCE.get();
    }

    @Override
    public void setSequence(@Nullable Sequence next) {
        SEQUENCE.set(next);
    }

    /** Nothing runs beside the caller, so what it waits for would never come. */
    @Override
    public void await(BooleanSupplier condition) {
        if (!condition.getAsBoolean()) {
            stop();
        }
    }

    @Override
    public boolean canStartOver() {
        return false;
    }

    @Override
    public RuntimeException conflict(String message) {
        return new KnotworkException(message);
    }

    @Override
    public void exit(int status, boolean halt) {
        stop();
    }

    @Override
    public void initializing(int change) {}

    @Override
    public void locking(int change) {}
}
