package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Fork;
import dev.knotwork.Knotwork;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.values.call.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs every call at once on the caller's thread, and notes how it arrived. */
class Recorder implements Dispatcher {
    final List<String> events = new ArrayList<>();
    int locks;
    int initializers;
    private Sequence sequence;

    @Override
    public Object attach(Routine routine) {
        return new Object();
    }

    @Override
    public Object call(Routine function, Object[] arguments) throws Throwable {
        return run("call", function, arguments);
    }

    Object run(String how, Routine function, Object[] arguments) throws Throwable {
        events.add(how + " " + function.label() + " locked".repeat(locks) + " initializing".repeat(initializers));
        boolean settled = arguments.length == 1 && arguments[0] instanceof Arguments;
        return function.runBody(
                settled ? function.signature().decodeArguments(((Arguments) arguments[0]).bytes()) : arguments);
    }

    @Override
    public boolean mayBranch() {
        return true;
    }

    @Override
    public void map(Batch batch) {
        for (int index = 0; index < batch.size(); index++) {
            assertThat(batch.accept(finish(batch.run(index), batch.isDeferring())))
                    .isTrue();
        }
    }

    @Override
    public Fork<?> fork(Batch batch) {
        return Knotwork.fork(() -> finish(batch.run(0), batch.isDeferring()));
    }

    @Override
    public Sequence sequence() {
        return sequence;
    }

    @Override
    public void setSequence(Sequence next) {
        sequence = next;
    }

    @Override
    public void await(BooleanSupplier condition) {
        assertThat(condition.getAsBoolean()).isTrue();
    }

    @Override
    public boolean canStartOver() {
        return true;
    }

    @Override
    public RuntimeException conflict(String message) {
        return new IllegalStateException(message);
    }

    private Object finish(Object result, boolean deferring) {
        try {
            return deferring && result instanceof TailCall tail
                    ? run("tail", tail.function(), tail.arguments())
                    : result;
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void initializing(int change) {
        initializers += change;
    }

    @Override
    public void locking(int change) {
        locks += change;
    }

    @Override
    public void exit(int status, boolean halt) {
        throw new IllegalStateException((halt ? "halt " : "exit ") + status);
    }
}
