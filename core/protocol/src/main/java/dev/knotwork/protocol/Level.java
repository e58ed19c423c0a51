package dev.knotwork.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Numbers the forms of all that nodes send to each other or store for each other. A release knows its own level and the one
 * before it. The control log holds the level that is in force, and {@code knotwork finalize} raises it.
 *
 * <p>Every build reads all the levels that it knows, and writes the one in force. So the nodes need not change over together.
 * See {@code docs/compatibility.md} for how to change a form.
 */
public final class Level {
    private static final int OLDEST = 1;
    private static final int NEWEST = 2;

    private static volatile int inForce = OLDEST;

    @GuardedBy("Level.class")
    private static IntConsumer recorder = _ -> {};

    private Level() {}

    public static int oldest() {
        return OLDEST;
    }

    public static int newest() {
        return NEWEST;
    }

    /**
     * The level of this server's cluster, or the oldest until it has heard that. A client may use several clusters, so it and a
     * worker ask their {@link Uplink}.
     */
    public static int inForce() {
        return inForce;
    }

    /** The levels at which this process can work with another. Those that its cluster has left behind are not among them. */
    public static List<Integer> offered() {
        return IntStream.rangeClosed(inForce, NEWEST).boxed().toList();
    }

    /** Takes note of a level that the control log holds. It throws if this build is too old for that. */
    public static void enter(int level) {
        if (level > inForce) {
            raise(level);
        }
    }

    /** Has the level in force recorded now, and each later one before anything is written at it. */
    public static synchronized void recordWith(IntConsumer record) {
        recorder = record;
        record.accept(inForce);
    }

    private static synchronized void raise(int level) {
        if (level > inForce) {
            recorder.accept(level);
            if (level > NEWEST) {
                throw new KnotworkException(tooOldFor(level));
            }
            inForce = level;
        }
    }

    public static String tooOldFor(int level) {
        return "The cluster was finalized at level " + level + ", and Knotwork " + Build.HERE.name()
                + " has no level above " + NEWEST + ". There is no way back from that, so run the newer release.";
    }

    /** Why two processes that offer no level in common cannot work together. */
    public static String mismatch(List<Integer> callers) {
        return "the caller works at " + describe(callers) + ", and this node at " + describe(offered())
                + ". Use the same version of Knotwork on both";
    }

    private static String describe(List<Integer> levels) {
        return "level "
                + String.join(" or ", levels.stream().map(String::valueOf).toList());
    }
}
