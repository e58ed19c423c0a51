package dev.knotwork.hub;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Alarm;

/** Tells the leaders when a hub loses a worker or a coordinator to silence, so that the whole cluster knows of it. */
final class Alarms {
    /** A cut closes many links together, and one alarm does for them all. */
    private static final long GAP_NANOS = 1_000_000_000;

    private final Upstream control;
    private final Shards shards;
    private final Workers workers;
    private long next;

    Alarms(Upstream control, Shards shards, Workers workers) {
        this.control = control;
        this.shards = shards;
        this.workers = workers;
    }

    /** A shard's new leader has heard no earlier alarm, and would wait out the next silence in full. */
    void newLeader(Upstream shard) {
        if (workers.hasRecentLoss()) {
            shard.send(new Alarm(), 0);
        }
    }

    /** A link that was open has closed. */
    void closed(Link link, long now) {
        if (FailureTimes.isQuiet(link) && now >= next) {
            next = now + GAP_NANOS;
            workers.noteLoss();
            control.send(new Alarm(), 0);
            shards.tellAll(new Alarm());
        }
    }
}
