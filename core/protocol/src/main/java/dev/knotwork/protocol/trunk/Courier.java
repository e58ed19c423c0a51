package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.TrunkMessage;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries what a switchboard has for one shard to that shard's thread. Patient frames wait a moment for those of other
 * hubs, so that the thread is woken once for many.
 *
 * <p>A trunk is read however far behind one shard is, since others share it. What waits for a shard is bounded by
 * its {@link LaneService}, which tells the hubs when to stop.
 */
final class Courier {
    private static final long LONGEST_WAIT_NANOS = 500_000;

    final StallWatch stall;
    private final Loop from;
    private final LaneService service;
    private final List<Route> waiting = new ArrayList<>();
    private long leastWait = Long.MAX_VALUE;
    private long due = Long.MAX_VALUE;

    Courier(Loop from, LaneService service) {
        this.from = from;
        this.service = service;
        stall = new StallWatch(service.turns::get);
    }

    /** How long a frame that is of no round may wait here. */
    static long waitFor(long trunkPatience) {
        return Math.clamp(trunkPatience / 2, 0, LONGEST_WAIT_NANOS);
    }

    Route route(ServedTrunk trunk, long number, Hello hello) {
        return new Route(service.new ServedLane(trunk, number, hello));
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (now >= due) {
            waiting.forEach(Route::flush);
            waiting.clear();
            leastWait = Long.MAX_VALUE;
            due = Long.MAX_VALUE;
        }
        return due;
    }

    /** The way to one lane, on which messages keep their order. */
    final class Route {
        private final LaneService.ServedLane lane;
        private final List<LaneFrame> frames = new ArrayList<>();

        private Route(LaneService.ServedLane lane) {
            this.lane = lane;
        }

        long number() {
            return lane.number;
        }

        boolean isOf(Courier courier) {
            return courier == Courier.this;
        }

        void add(LaneFrame frame, long wait) {
            if (frames.isEmpty()) {
                waiting.add(this);
            }
            frames.add(frame);
            if (wait < leastWait) {
                leastWait = wait;
                due = Math.min(due, from.now() + wait);
            }
        }

        void sendNow(TrunkMessage message) {
            flush();
            handOver(message);
        }

        private void flush() {
            if (!frames.isEmpty()) {
                handOver(frames.size() == 1 ? frames.getFirst() : joined());
                frames.clear();
            }
        }

        /** The shard works faster on one large batch than on several small ones. */
        private LaneFrame joined() {
            int bytes = 0;
            long patience = Long.MAX_VALUE;
            for (LaneFrame frame : frames) {
                bytes += frame.messages().length;
                patience = Math.min(patience, frame.patience());
            }
            ByteBuffer all = ByteBuffer.allocate(bytes);
            frames.forEach(frame -> all.put(frame.messages()));
            return new LaneFrame(lane.number, patience, all.array());
        }

        private void handOver(TrunkMessage message) {
            service.deliver(lane, message);
        }
    }
}
