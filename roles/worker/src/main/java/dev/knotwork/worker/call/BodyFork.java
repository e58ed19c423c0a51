package dev.knotwork.worker.call;

import dev.knotwork.Fork;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.worker.core.Outcome;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** A function's fork. A body may keep a million, so once its call has an outcome it keeps only that. */
final class BodyFork implements Fork<@Nullable Object> {
    /** What one takes beside its arguments until then. */
    private static final int BYTES = 1000;

    private static final AtomicReferenceFieldUpdater<BodyFork, Object> STATE =
            AtomicReferenceFieldUpdater.newUpdater(BodyFork.class, Object.class, "state");

    private record Joined(@Nullable Object result) {}

    private final Function forker;
    private final OpenForks open;

    /** Its {@link BodyBranches}, then perhaps its call's {@link Outcome}, and at last what it has been {@link Joined} for. */
    private volatile Object state;

    private @Nullable Function callee;
    private long bytes;

    BodyFork(Function forker, OpenForks open, BodyBranches branches) {
        this.forker = forker;
        this.open = open;
        state = branches;
    }

    /** Its lambda has ended in a call. */
    void sends(Function function, Arguments arguments) {
        callee = function;
        bytes = BYTES + arguments.bytes().length + arguments.keptBytes();
        open.count(bytes);
    }

    void ended(BodyBranches branches, @Nullable Object ending) {
        open.count(-bytes);
        if (callee != null && ending instanceof Outcome outcome && !outcome.isOutOfTurn()) {
            STATE.compareAndSet(this, branches, outcome);
        }
    }

    @Override
    public @Nullable Object join() {
        Object known = state;
        if (known instanceof Joined joined) {
            return joined.result;
        }
        UserStrand joiner = UserStrand.current();
        if (joiner == null) {
            throw forker.dispatcher.stray(
                    "A Fork was joined from a parallel stream or another thread. Join it outside.");
        }
        Joined own =
                new Joined(known instanceof BodyBranches branches ? await(branches, joiner) : deliver(known, joiner));
        return ((Joined) STATE.updateAndGet(this, first -> first instanceof Joined ? first : own)).result;
    }

    private @Nullable Object await(BodyBranches branches, UserStrand joiner) {
        if (!branches.isFinished()) {
            if (joiner.locks > 0) {
                forker.dispatcher.program.lessons.joinUnderLock.add(forker.name());
                throw forker.dispatcher.conflict("A Fork was joined under a lock. Join it before taking the lock.");
            }
            branches.run(joiner);
        }
        return branches.deliver(0, joiner);
    }

    private @Nullable Object deliver(Object outcome, UserStrand joiner) {
        try {
            return Objects.requireNonNull(callee).deliver((Outcome) outcome, joiner);
        } catch (Throwable thrown) {
            throw BodyBranches.<RuntimeException>unchanged(thrown);
        }
    }
}
