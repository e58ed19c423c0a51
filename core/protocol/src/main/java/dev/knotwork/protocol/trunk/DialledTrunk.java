package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.TrunkMessage;
import dev.knotwork.protocol.TrunkMessage.LaneClosed;
import dev.knotwork.protocol.TrunkMessage.LaneCrowded;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.TrunkMessage.LaneOpened;
import dev.knotwork.protocol.TrunkMessage.LaneStalled;
import dev.knotwork.protocol.TrunkMessage.OpenLane;
import java.util.LinkedHashMap;
import java.util.Map;

/** A hub's trunk to one machine. It closes with its last lane. */
final class DialledTrunk {
    private final Lanes owner;
    private final Link link;
    private final Map<Long, DialledLane> lanes = new LinkedHashMap<>();
    private long lastNumber;
    private boolean open;

    DialledTrunk(Lanes owner, Link link) {
        this.owner = owner;
        this.link = link;
    }

    boolean isSpent() {
        return lanes.isEmpty();
    }

    Link addLane(Hello hello) {
        DialledLane lane = new DialledLane(++lastNumber, hello);
        lanes.put(lane.number, lane);
        lane.dial();
        return lane;
    }

    void opened() {
        open = true;
        lanes.values().forEach(DialledLane::dial);
    }

    void received(TrunkMessage message) {
        DialledLane lane = lanes.get(message.lane());
        if (lane == null) {
            return;
        }
        lane.stalledNanos = message instanceof LaneClosed ? lane.stalledNanos : 0;
        switch (message) {
            case LaneFrame frame -> lane.receive(frame);
            case LaneOpened _ -> lane.open();
            case LaneStalled stall -> lane.stalledNanos = stall.nanos();
            case LaneCrowded news -> lane.isCrowded = news.isCrowded();
            case LaneClosed closed -> {
                lane.intake().finish();
                lane.end(closed.reason());
                remove(lane);
            }
            case OpenLane _ -> {}
        }
    }

    void closed(String reason) {
        lanes.values().forEach(lane -> lane.end(reason));
        lanes.clear();
    }

    private void remove(TrunkLane lane) {
        lanes.remove(lane.number);
        if (isSpent()) {
            link.close();
        }
    }

    private final class DialledLane extends TrunkLane {
        long stalledNanos;
        boolean isCrowded;

        DialledLane(long number, Hello hello) {
            super(owner, number, hello, 0);
        }

        void dial() {
            post(new OpenLane(number, hello().service()), 0);
        }

        @Override
        void post(TrunkMessage message, long patience) {
            if (open) {
                link.send(message, patience);
            }
        }

        /** What a role throws closes the trunk, as it does when the frame has just arrived. */
        @Override
        void handOn() {
            try {
                intake().handOn();
            } catch (RuntimeException e) {
                System.getLogger(DialledTrunk.class.getName())
                        .log(
                                System.Logger.Level.ERROR,
                                "Closing the " + link + ", whose input could not be handled",
                                e);
                intake().stop();
                link.close();
            }
        }

        @Override
        void hangUp() {
            post(new LaneClosed(number, hello().name() + " closed the link"), 0);
            remove(this);
        }

        @Override
        public long quietNanos() {
            return Math.max(stalledNanos, link.quietNanos());
        }

        @Override
        public long unreachableNanos() {
            return link.unreachableNanos();
        }

        @Override
        public boolean isBackedUp() {
            return isCrowded || link.isBackedUp();
        }
    }
}
