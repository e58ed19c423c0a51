package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.TrunkMessage;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The answering end of trunks, on a thread of its own. It passes each lane to the thread of its shard. */
public final class Switchboard implements Endpoint {
    final Loop loop;
    final AtomicLong turns = new AtomicLong();
    private final Map<Integer, Courier> couriers = new LinkedHashMap<>();
    private final Map<Link, ServedTrunk> trunks = new LinkedHashMap<>();
    private final Set<ServedTrunk> backedUp = new LinkedHashSet<>();
    private final Set<ServedTrunk> keeping = new LinkedHashSet<>();
    private long nextLook;

    /** @param shards by their numbers */
    public Switchboard(Loop loop, Map<Integer, LaneService> shards) {
        this.loop = loop;
        shards.forEach((number, service) -> couriers.put(number, new Courier(loop, service)));
    }

    @Nullable
    Courier courierTo(int shard) {
        return couriers.get(shard);
    }

    void watchBacklog(ServedTrunk trunk) {
        backedUp.add(trunk);
    }

    void watchKept(ServedTrunk trunk) {
        keeping.add(trunk);
    }

    @Override
    public void opened(Link link) {
        trunks.put(link, new ServedTrunk(this, link));
    }

    @Override
    public void received(Link link, Message message) {
        if (message instanceof TrunkMessage about) {
            Objects.requireNonNull(trunks.get(link)).received(about);
        }
    }

    @Override
    public void closed(Link link, String reason) {
        ServedTrunk trunk = trunks.remove(link);
        if (trunk != null) {
            trunk.closed(reason);
        }
    }

    @Override
    public long tick(long now) {
        turns.setRelease(turns.getPlain() + 1);
        backedUp.removeIf(trunk -> !trunk.publish());
        if (now >= nextLook) {
            nextLook = now + FailureTimes.CHECK_NANOS;
            trunks.values().forEach(ServedTrunk::publish);
            couriers.values().forEach(this::lookForStall);
        }
        long next = nextLook;
        for (Iterator<ServedTrunk> each = keeping.iterator(); each.hasNext(); ) {
            long due = each.next().tick(now);
            next = Math.min(next, due);
            if (due == Long.MAX_VALUE) {
                each.remove();
            }
        }
        for (Courier courier : couriers.values()) {
            next = Math.min(next, courier.tick(now));
        }
        return next;
    }

    private void lookForStall(Courier courier) {
        long before = courier.stall.nanos();
        courier.stall.look();
        if (courier.stall.nanos() != before) {
            trunks.values().forEach(trunk -> trunk.stalled(courier));
        }
    }
}
