package dev.knotwork.replication.driver;

import dev.knotwork.replication.link.Verdict;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Timing;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One member's own {@link Verdict}, and its leader's. A follower that is about to overtake the leader waits a moment for
 * the next verdict, since that makes applying cheap. See {@code journal/verdicts.md}.
 */
final class Verdicts {
    /** The next heartbeat brings a verdict. A leader that is later than that must be seen to be slower than its followers. */
    static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.HEARTBEAT_MILLIS + 4 * Timing.TICK_MILLIS);

    private volatile Verdict own = Verdict.NONE;
    private volatile Verdict heard = Verdict.NONE;

    // The last entry that was ready when the wait began, and when the wait ends. They belong to the thread that
    // applies.
    private long awaited = -1;
    private long deadline;

    Verdict own() {
        return own;
    }

    void hear(Verdict leaders) {
        heard = leaders;
    }

    boolean covers(Entry entry) {
        return heard.covers(entry);
    }

    void applied(Entry entry, boolean whole) {
        own = whole ? own.plus(entry) : Verdict.NONE;
    }

    /**
     * Those of the committed entries to apply now. If there are none, ask again at the next verdict or tick.
     *
     * @param term the member's own. Once that has moved on, no more verdicts will come.
     * @param lastReady the last entry that could be applied, which may lie beyond these
     */
    List<Entry> due(List<Entry> ready, long lastReady, long term, long nowNanos) {
        Verdict verdict = heard;
        for (int i = 0; i < ready.size() && verdict.term() == term; i++) {
            Entry entry = ready.get(i);
            if (verdict.endsJustBefore(entry)) {
                if (entry.index > awaited) {
                    awaited = lastReady;
                    deadline = nowNanos + PATIENCE_NANOS;
                }
                return nowNanos - deadline < 0 ? ready.subList(0, i) : ready;
            }
        }
        return ready;
    }
}
