package dev.knotwork.worker.trial;

import dev.knotwork.worker.core.Attempt;
import java.util.ArrayList;
import java.util.List;

/**
 * In a new {@link Child}, holds back the calls of functions that have a guilty call until all else has come to rest.
 * The verdicts then reach their parents first, which fail and drop their other calls. Otherwise each of those would
 * have to end a child too.
 */
final class Reprieve {
    private static final long REST_NANOS = 200_000_000;
    private static final long MOST_NANOS = 2_000_000_000L;

    private final List<String> guilty;
    private final List<Attempt> held = new ArrayList<>();
    private volatile long ranAt;
    private long beganAt;
    private boolean over;

    /** @param guilty see {@link Dock#GUILTY} */
    Reprieve(String guilty) {
        this.guilty = List.of(guilty.split(" ", -1));
        over = guilty.isEmpty();
    }

    /** Returns whether it has taken the body, to queue it later. */
    boolean holds(Attempt body) {
        if (over || !guilty.contains(Long.toString(Distrust.markOf(body)))) {
            return false;
        }
        if (held.isEmpty()) {
            beganAt = System.nanoTime();
            ranAt = beganAt;
        }
        held.add(body);
        return true;
    }

    /** Unlike the other methods, this is called from the slots. */
    void somethingRan() {
        ranAt = System.nanoTime();
    }

    void tick() {
        long now = System.nanoTime();
        if (!held.isEmpty() && (now - ranAt > REST_NANOS || now - beganAt > MOST_NANOS)) {
            over = true;
            for (Attempt body : held) {
                body.lane().start(body, false);
            }
            held.clear();
        }
    }
}
