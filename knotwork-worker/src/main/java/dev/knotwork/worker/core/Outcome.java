package dev.knotwork.worker.core;

import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.Keyed;
import dev.knotwork.values.Outcomes;
import org.jspecify.annotations.Nullable;

/** How a call ended, encoded. All the callers on a worker get the same object. */
public final class Outcome extends Keyed {
    /** Unwinds a thread whose result nobody wants any more. It never leaves the worker. */
    public static final Outcome ABANDONED = new Outcome(new Key(0, 0), Outcomes.failure("The call was abandoned."));

    /** Begins the message of a call that is refused for its depth. */
    public static final String TOO_DEEP = "Calls are nested too deep";

    /** Ends the message of a call that is found to kill its JVM. */
    public static final String GUILTY = ", even when it was run alone in a process of its own.";

    public final byte[] bytes;
    final boolean isCycle;

    /** Where the engine keeps a decoded result that callers may share. */
    public volatile @Nullable Object decoded;

    public Outcome(Key key, byte[] bytes) {
        super(key);
        this.bytes = bytes;
        isCycle = failedWith(WorkMessage.Break.CYCLE);
    }

    boolean isTooDeep() {
        return failedWith(TOO_DEEP);
    }

    boolean isGuilty() {
        return failedWith(GUILTY);
    }

    private boolean failedWith(String words) {
        return Outcomes.isFailure(bytes) && Outcomes.describe(bytes).contains(words);
    }
}
