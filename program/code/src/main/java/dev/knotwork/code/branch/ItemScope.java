package dev.knotwork.code.branch;

import dev.knotwork.guard.runtime.Scope;
import org.jspecify.annotations.Nullable;

/** The scope of one tried item. */
public final class ItemScope extends Scope {
    private final Sequence item;
    private final boolean isInMain;

    /** The class that it was about to start, or the lazy constant, if that is why it was stopped. */
    @Nullable
    String unstarted;

    ItemScope(Sequence item, boolean isInMain) {
        super(Kind.TRIAL, "a lambda");
        this.item = item;
        this.isInMain = isInMain;
    }

    @Override
    protected void refused() {
        item.disturb(true);
        if (isInMain) {
            watchForFallback(); // A worker gives up its copy of the program instead.
        }
    }

    /** Returns what to throw. */
    public Error stopBeforeStarting(String name) {
        if (refusal() == null) {
            unstarted = name;
        }
        return Sequence.stop("is the first to use " + name);
    }

    /** What keeps the calls of the item that this thread is trying, if anything does. */
    public static @Nullable KeptCalls keptCalls() {
        return current() instanceof ItemScope scope ? scope.item.keptCalls() : null;
    }

    /** Ends the item that this thread is trying, if plain Java has turned out not to run it like this. */
    public static void stopIfWithdrawn() {
        if (current() instanceof ItemScope scope && scope.item.isWithdrawn()) {
            throw Sequence.stop("is no longer wanted");
        }
    }
}
