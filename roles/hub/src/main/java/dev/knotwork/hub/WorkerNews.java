package dev.knotwork.hub;

import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Survived;
import dev.knotwork.protocol.relay.Patience;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Passes workers' reports up. A new control leader is told again of those that drained, so that it does not miss them. */
final class WorkerNews {
    private static final int MOST_DRAINED = 256;

    private final Upstream control;
    private final SequencedMap<Long, Report> drained = new LinkedHashMap<>();
    private boolean hasHadLeader;

    WorkerNews(Upstream control) {
        this.control = control;
    }

    void reported(Report report) {
        control.send(report, Patience.LAZY);
        if (report.slots() == 0) {
            drained.putLast(report.incarnation(), report);
            if (drained.size() > MOST_DRAINED) {
                drained.pollFirstEntry();
            }
        }
    }

    /** Returns whether there was one before. */
    boolean newLeader() {
        drained.values().forEach(report -> control.send(report, 0));
        boolean survived = hasHadLeader;
        if (survived) {
            control.send(new Survived(), 0);
        }
        hasHadLeader = true;
        return survived;
    }
}
