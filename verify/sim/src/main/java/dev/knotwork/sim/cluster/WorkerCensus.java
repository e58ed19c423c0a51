package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * A worker's part in censuses and epochs, in front of its scheduler. The product's own learns what is held from the
 * garbage collector and restarts the JVM, and all simulated workers share one of each.
 */
final class WorkerCensus implements Endpoint {
    final Scheduler scheduler;

    /** The content that this worker holds, for as long as it lives. */
    final List<Key> names = new ArrayList<>();

    private final Uplink uplink;
    private final Runnable releaseCaches;
    private final Runnable restart;
    private boolean bound;

    WorkerCensus(Scheduler scheduler, Uplink uplink, Runnable releaseCaches, Runnable restart) {
        this.scheduler = scheduler;
        this.uplink = uplink;
        this.releaseCaches = releaseCaches;
        this.restart = restart;
    }

    /** Whether it has seen a run, and so may come to know names. */
    boolean isBound() {
        return bound;
    }

    @Override
    public void received(Link link, Message message) {
        switch (message) {
            case NodeMessage.Census round -> {
                releaseCaches.run();
                NodeMessage.Holding.of(round.epoch(), names).forEach(holding -> link.send(holding, 0));
                link.send(new NodeMessage.Counted(round.epoch(), round.round(), true), 0);
            }
            case NodeMessage.Outdated _ -> restart.run();
            case WorkMessage.Runs open
            when !open.runs().isEmpty() -> {
                bound = true;
                uplink.bindToEpoch();
            }
            default -> {}
        }
        scheduler.received(link, message);
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        scheduler.received(batch, message -> received(link, message));
    }

    @Override
    public void opened(Link link) {
        scheduler.opened(link);
    }

    @Override
    public void closed(Link link, String reason) {
        scheduler.closed(link, reason);
    }

    @Override
    public long tick(long now) {
        return scheduler.tick(now);
    }
}
