package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Certified;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Lines;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.TrunkMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The calling end of trunks. It gives a hub a loop on which each link to a shard is a lane. */
public final class Trunks<E extends Endpoint> extends Lanes {

    private final Map<Address, DialledTrunk> byAddress = new HashMap<>();
    private final Map<Link, DialledTrunk> byLink = new HashMap<>();
    private final Rounds rounds = new Rounds();
    private final List<TrunkLane> awaitingRound = new ArrayList<>();
    private final E role;

    public Trunks(Loop loop, Function<Loop, E> factory) {
        super(loop);

        this.role = factory.apply(new LaneLoop());
    }

    @Override
    public E role() {
        return role;
    }

    @Override
    public void opened(Link link) {
        if (isTrunk(link)) {
            trunkOf(link).opened();
        } else {
            super.opened(link);
        }
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        if (isTrunk(link)) {
            for (int i = 0; i < batch.size(); i++) {
                received(link, batch.message(i));
            }
        } else {
            super.received(link, batch);
        }
    }

    @Override
    public void received(Link link, Message message) {
        if (!isTrunk(link)) {
            super.received(link, message);
        } else if (message instanceof TrunkMessage about) {
            trunkOf(link).received(about);
        }
    }

    @Override
    public void closed(Link link, String reason) {
        DialledTrunk trunk = byLink.remove(link);
        if (trunk == null) {
            super.closed(link, reason);
        } else {
            byAddress.values().remove(trunk);
            trunk.closed(reason);
        }
    }

    @Override
    long flush(long now) {
        for (TrunkLane lane : unflushed) {
            rounds.note(lane.urgency(), now);
            if (!Rounds.isAmple(lane.urgency()) || !lane.keep()) {
                lane.flush();
            } else if (!lane.awaitsRound) {
                lane.awaitsRound = true;
                awaitingRound.add(lane);
            }
        }
        unflushed.clear();
        if (!awaitingRound.isEmpty() && now >= rounds.due()) {
            long patience = rounds.begin(byAddress.size(), now) ? Rounds.SPENT_NANOS : Long.MAX_VALUE;
            for (TrunkLane lane : awaitingRound) {
                lane.awaitsRound = false;
                lane.flush(patience);
            }
            awaitingRound.clear();
        }
        return awaitingRound.isEmpty() ? Long.MAX_VALUE : rounds.due();
    }

    private static boolean isTrunk(Link link) {
        return link.hello().service() == Hello.TRUNK;
    }

    private DialledTrunk trunkOf(Link link) {
        return Objects.requireNonNull(byLink.get(link));
    }

    private final class LaneLoop implements Loop {
        @Override
        public Link connect(Address address, Hello hello) {
            if (hello.service() < 0) {
                return loop.connect(address, hello);
            }
            DialledTrunk trunk = byAddress.get(address);
            if (trunk == null || trunk.isSpent()) {
                Link link = loop.connect(address, hello.to(Hello.TRUNK));
                trunk = new DialledTrunk(Trunks.this, link);
                byAddress.put(address, trunk);
                byLink.put(link, trunk);
            }
            return trunk.addLane(hello);
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(task);
        }

        @Override
        public Lines lines() {
            return loop.lines();
        }

        @Override
        public long lagNanos() {
            return loop.lagNanos();
        }

        @Override
        public long cpuNanos() {
            return loop.cpuNanos();
        }

        @Override
        public long now() {
            return loop.now();
        }

        @Override
        public Certified certified() {
            return loop.certified();
        }

        @Override
        public Pulse pulse() {
            return loop.pulse();
        }
    }
}
