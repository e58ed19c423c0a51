package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import java.util.ArrayList;
import java.util.List;

/** Stands between a loop and its role, and gives the role lanes beside its plain links. */
abstract class Lanes implements Endpoint {
    final Loop loop;
    final List<TrunkLane> unflushed = new ArrayList<>();

    Lanes(Loop loop) {
        this.loop = loop;
    }

    abstract Endpoint role();

    final void flushSoon(TrunkLane lane) {
        unflushed.add(lane);
    }

    @Override
    public void opened(Link link) {
        role().opened(link);
    }

    @Override
    public void received(Link link, Message message) {
        role().received(link, message);
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        role().received(link, batch);
    }

    @Override
    public void closed(Link link, String reason) {
        role().closed(link, reason);
    }

    @Override
    public long tick(long now) {
        long next = role().tick(now);
        return Math.min(next, flush(now));
    }

    /** Ends a turn. Returns when to call it again. */
    long flush(long now) {
        unflushed.forEach(TrunkLane::flush);
        unflushed.clear();
        return Long.MAX_VALUE;
    }
}
