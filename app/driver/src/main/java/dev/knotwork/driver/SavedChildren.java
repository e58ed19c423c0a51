package dev.knotwork.driver;

import dev.knotwork.client.Session;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.values.call.OutOfTurn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls that a body of a past run made, in plain Java's order, with their outcomes. They are asked for under that
 * run's program and settings, and never in their turn, so that looking at a run cannot make a new first answer.
 */
final class SavedChildren extends MainDispatcher {
    record Child(String routine, byte[] arguments, byte[] outcome) {}

    /** @param result what the body returned, unless it threw or was left */
    record Body(
            List<Child> children,
            @Nullable Object result,
            @Nullable Throwable thrown) {}

    /** Leaves a body whose later calls are not wanted, or cannot be known. */
    private static final class Enough extends Error {
        private static final long serialVersionUID = 1;

        Enough() {
            super("The body was left at its last call.");
        }
    }

    private final BooleanSupplier mayHaveLostAnswers;
    private List<Child> made = new ArrayList<>();
    private long wanted;

    /** @param mayHaveLostAnswers whether a first answer that is saved now may be a later run's */
    SavedChildren(Session session, BooleanSupplier mayHaveLostAnswers) {
        super(session, true, null, () -> {}, JarRun::refuseExit);
        this.mayHaveLostAnswers = mayHaveLostAnswers;
    }

    /** Runs a body, until it ends or has made so many calls. */
    Body of(LocalCall parent, long most) {
        made = new ArrayList<>();
        wanted = most;
        try {
            return new Body(made, parent.runHere(), null);
        } catch (Throwable thrown) {
            return new Body(made, null, thrown);
        } finally {
            withdrawEarlyCalls();
        }
    }

    byte[] outcomeOf(LocalCall local) {
        if (mayBeLater(local.function())) {
            return OutOfTurn.outcome();
        }
        return send(local.function(), encode(local.function(), local.arguments()))
                .call()
                .awaitOutcome();
    }

    @Override
    public @Nullable Object call(Routine function, @Nullable Object[] arguments) {
        if (made.size() >= wanted) {
            throw new Enough();
        }
        if (mayBeLater(function)) {
            took(encode(function, arguments), OutOfTurn.outcome());
            throw new Enough();
        }
        return super.call(function, arguments);
    }

    private boolean mayBeLater(Routine function) {
        return unchecked(() -> function.acceptsFirstAnswer() && mayHaveLostAnswers.getAsBoolean());
    }

    /** The static state is a worker's here, so there is none to compare. */
    @Override
    TopLevelCall encode(Routine function, @Nullable Object[] arguments) {
        return unchecked(() -> {
            Routine asked = function.mayReadAhead() ? function.under(Watch.LOOKING) : function;
            return new TopLevelCall(asked.bundle(), asked.name(), asked.signature(), arguments);
        });
    }

    @Override
    Sent send(Routine function, TopLevelCall call, boolean waits) {
        call.setAhead(true);
        return super.send(function, call, waits);
    }

    @Override
    void took(TopLevelCall call, byte[] outcome) {
        unchecked(() -> made.add(new Child(call.routine(), call.arguments(), outcome)));
    }

    @Override
    boolean hasTurns() {
        return false;
    }

    @Override
    public boolean mayBranch() {
        return false;
    }
}
