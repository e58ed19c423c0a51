package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.TrunkMessage;
import dev.knotwork.protocol.TrunkMessage.LaneClosed;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.TrunkMessage.LaneStalled;
import dev.knotwork.protocol.TrunkMessage.OpenLane;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** One hub's trunk at a {@link Switchboard}, whose thread it belongs to unless a method says otherwise. */
final class ServedTrunk {
    /** With this much on its way from the shards' threads, it counts as backed up before the link can know. */
    private static final int MOST_POSTED_BYTES = 4 << 20;

    final Switchboard board;
    private final Link link;
    private final Map<Long, Courier.Route> routes = new LinkedHashMap<>();
    private final AtomicLong postedBytes = new AtomicLong();
    private final Rhythm rhythm = new Rhythm();

    /** What waits for the answer to the hub's round. */
    private final List<TrunkMessage> kept = new ArrayList<>();

    private int keptBytes;
    private long keptUntil;
    private volatile long quietNanos;
    private volatile long unreachableNanos;
    private volatile boolean backedUp;

    ServedTrunk(Switchboard board, Link link) {
        this.board = board;
        this.link = link;
    }

    void received(TrunkMessage message) {
        if (quietNanos != 0) {
            publish();
        }
        Courier.Route route = routes.get(message.lane());
        switch (message) {
            case LaneFrame frame
            when route != null -> {
                long now = board.loop.now();
                rhythm.asked(now);
                boolean isRound = link.patience() == Rounds.SPENT_NANOS && Rounds.isAmple(frame.patience());
                if (isRound) {
                    rhythm.roundCame(now);
                    keptUntil = now + rhythm.gatherNanos();
                }
                route.add(frame, isRound ? rhythm.gatherNanos() / 3 : Courier.waitFor(link.patience()));
            }
            case LaneClosed closed
            when route != null -> {
                routes.remove(closed.lane());
                route.sendNow(closed);
            }
            case OpenLane open when route == null -> open(open);
            default -> {}
        }
    }

    private void open(OpenLane open) {
        Courier courier = board.courierTo(open.service());
        if (courier == null) {
            link.send(new LaneClosed(open.lane(), Link.REFUSED + Hello.lacks(open.service())), 0);
        } else if (courier.stall.nanos() >= FailureTimes.SILENCE_NANOS) {
            link.send(silent(open.lane()), 0);
        } else {
            Courier.Route route = courier.route(this, open.lane(), link.hello().to(open.service()));
            routes.put(open.lane(), route);
            route.sendNow(open);
        }
    }

    /** Tells the hub how long one shard's thread has stood still, and closes its lanes if that is too long. */
    void stalled(Courier courier) {
        sendKept();
        for (Courier.Route route : List.copyOf(routes.values())) {
            if (route.isOf(courier)) {
                link.send(new LaneStalled(route.number(), courier.stall.nanos()), 0);
                if (courier.stall.nanos() >= FailureTimes.SILENCE_NANOS) {
                    link.send(silent(route.number()), 0);
                    received(silent(route.number()));
                }
            }
        }
    }

    private static LaneClosed silent(long lane) {
        return new LaneClosed(lane, "the shard has been silent for 4 seconds");
    }

    void closed(String reason) {
        publish();
        routes.forEach((lane, route) -> route.sendNow(new LaneClosed(lane, reason)));
        routes.clear();
    }

    /** Shows the shards' threads how the link is. Returns whether it is backed up. */
    boolean publish() {
        quietNanos = link.quietNanos();
        unreachableNanos = link.unreachableNanos();
        backedUp = link.isBackedUp();
        return backedUp;
    }

    /** Sends a message from a shard's thread. */
    void post(TrunkMessage message, long patience) {
        int bytes = message instanceof LaneFrame frame ? frame.messages().length : 0;
        postedBytes.addAndGet(bytes);
        board.loop.execute(() -> {
            send(message, patience);
            postedBytes.addAndGet(-bytes);
        });
    }

    private void send(TrunkMessage message, long patience) {
        if ((message instanceof LaneClosed ? routes.remove(message.lane()) : routes.get(message.lane())) == null) {
            return;
        }
        long now = board.loop.now();
        long until = rhythm.keepUntil(patience, now);
        if (until > now
                && message instanceof LaneFrame frame
                && keptBytes + frame.messages().length < Rounds.PACKET_BYTES) {
            if (kept.isEmpty()) {
                keptUntil = until;
                board.watchKept(this);
            }
            kept.add(frame);
            keptBytes += frame.messages().length;
        } else {
            sendKept();
            sendOn(message, rhythm.patienceFor(patience, now));
        }
    }

    /** Sends what it keeps, if that is due. Returns when it will be, or {@code Long.MAX_VALUE} if nothing is left. */
    long tick(long now) {
        if (now >= keptUntil) {
            sendKept();
        }
        return kept.isEmpty() ? Long.MAX_VALUE : keptUntil;
    }

    private void sendKept() {
        kept.forEach(message -> sendOn(message, Rounds.SPENT_NANOS));
        kept.clear();
        keptBytes = 0;
    }

    private void sendOn(TrunkMessage message, long patience) {
        link.send(message, patience);
        if (link.isBackedUp()) {
            backedUp = true;
            board.watchBacklog(this);
        }
    }

    /** Any thread may ask this and the next two. */
    long quietNanos() {
        return quietNanos;
    }

    long unreachableNanos() {
        return unreachableNanos;
    }

    boolean isBackedUp() {
        return postedBytes.get() > MOST_POSTED_BYTES || backedUp;
    }
}
