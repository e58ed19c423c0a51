package dev.knotwork.code.branch;

import dev.knotwork.guard.runtime.Scope;

/** The scope of one tried item. */
public final class ItemScope extends Scope {
    private final Trial trial;

    ItemScope(Trial trial) {
        super(Kind.TRIAL, "a lambda");
        this.trial = trial;
    }

    /** Ends the item that this thread is trying, if plain Java has turned out not to run it like this. */
    public static void stopIfWithdrawn() {
        if (current() instanceof ItemScope item && item.trial.isWithdrawn()) {
            throw Sequence.stop("is no longer wanted");
        }
    }
}
