package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.TrunkMessage;
import dev.knotwork.protocol.TrunkMessage.LaneClosed;
import dev.knotwork.protocol.TrunkMessage.LaneCrowded;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.TrunkMessage.LaneOpened;
import dev.knotwork.protocol.TrunkMessage.OpenLane;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Stands around a shard, on its thread, and gives it the lanes that {@link Switchboard}s pass on. */
public final class LaneService extends Lanes {
    /** As for a link of its own. */
    private static final int MOST_HELD_BYTES = 32 << 20;

    /** A hub is told to send no more bulk once this much has waited for the next time, and to go on when half is left. */
    private static final int CROWDED_BYTES = 1 << 20;

    /** Large values come in lumps that are gone sooner. */
    private static final long CROWDED_NANOS = 50_000_000;

    /** A lane is closed with this much waiting, which its hub then replaces with what is still wanted. */
    private static final int MOST_LINED_BYTES = 256 << 20;

    /** How often it looks whether a trunk has room again for the answers to the requests that it holds back. */
    private static final long HOLD_NANOS = 1_000_000;

    /** It ends a turn after this much input, so that however fast that comes, the shard goes on sending entries to its disk. */
    private static final int TURN_BYTES = 2 << 20;

    private record Parcel(ServedLane lane, TrunkMessage message) {}

    final AtomicLong turns = new AtomicLong();
    private final Endpoint role;
    private final BiConsumer<Link, RuntimeException> onBadInput;
    private final Map<Switchboard, StallWatch> boards = new HashMap<>();
    private final Set<ServedLane> holding = new LinkedHashSet<>();
    private final Set<ServedLane> behind = new LinkedHashSet<>();
    private final Queue<Parcel> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private long nextLook;

    /** @param onBadInput told what the role threw over a lane's input, before that lane is closed */
    public LaneService(Loop loop, Endpoint role, BiConsumer<Link, RuntimeException> onBadInput) {
        super(loop);
        this.role = role;
        this.onBadInput = onBadInput;
    }

    @Override
    public Endpoint role() {
        return role;
    }

    @Override
    public long tick(long now) {
        turns.setRelease(turns.getPlain() + 1);
        if (now >= nextLook) {
            nextLook = now + FailureTimes.CHECK_NANOS;
            boards.values().forEach(StallWatch::look);
        }
        if (!holding.isEmpty()) {
            List.copyOf(holding).forEach(ServedLane::handOn);
            holding.removeIf(lane -> !lane.intake().isHolding());
        }
        takeInput();
        if (!behind.isEmpty()) {
            behind.removeIf(lane -> !lane.reviewLine(now));
        }
        long next = Math.min(super.tick(now), holding.isEmpty() ? nextLook : now + HOLD_NANOS);
        return inbox.isEmpty() ? next : now;
    }

    /** From a switchboard's thread. */
    void deliver(ServedLane lane, TrunkMessage message) {
        inbox.add(new Parcel(lane, message));
        if (!woken.getAndSet(true)) {
            loop.execute(() -> woken.set(false));
        }
    }

    private void takeInput() {
        Parcel parcel;
        for (int bytes = 0; bytes < TURN_BYTES && (parcel = inbox.poll()) != null; ) {
            parcel.lane.take(parcel.message);
            bytes += parcel.message instanceof LaneFrame frame ? frame.messages().length : 1;
        }
    }

    /** A switchboard makes it, and from then on only the shard's thread uses it. */
    final class ServedLane extends TrunkLane {
        private final ServedTrunk trunk;
        private long behindSince;
        private boolean isCrowded;

        ServedLane(ServedTrunk trunk, long number, Hello hello) {
            super(LaneService.this, number, hello, MOST_HELD_BYTES);
            this.trunk = trunk;
            intake().lineUpTo(Integer.MAX_VALUE);
        }

        private void take(TrunkMessage message) {
            switch (message) {
                case LaneFrame frame -> guarded(() -> receive(frame));
                case OpenLane _ -> {
                    post(new LaneOpened(number), 0);
                    guarded(this::open);
                }
                case LaneClosed closed -> {
                    intake().finish();
                    end(closed.reason());
                }
                default -> {}
            }
        }

        private void guarded(Runnable step) {
            try {
                step.run();
            } catch (RuntimeException e) {
                onBadInput.accept(this, e);
                close();
            }
            if (intake().isHolding()) {
                holding.add(this);
            }
            if (intake().waitingBytes() > MOST_LINED_BYTES) {
                close();
            } else if (intake().waitingBytes() > CROWDED_BYTES && behind.add(this)) {
                behindSince = loop.now();
            }
        }

        /** Tells the hub if it is to stop or to go on. Returns whether the lane is still behind. */
        private boolean reviewLine(long now) {
            boolean isBehind = intake().waitingBytes() > CROWDED_BYTES / 2;
            if (isCrowded != (isBehind && now - behindSince >= CROWDED_NANOS) && Level.inForce() >= 2) {
                isCrowded = !isCrowded;
                post(new LaneCrowded(number, isCrowded), 0);
            }
            return isBehind;
        }

        @Override
        void handOn() {
            guarded(intake()::handOn);
        }

        @Override
        void post(TrunkMessage message, long patience) {
            trunk.post(message, patience);
        }

        @Override
        void hangUp() {
            post(new LaneClosed(number, "the shard closed the link"), 0);
        }

        @Override
        public long quietNanos() {
            StallWatch board = boards.computeIfAbsent(trunk.board, it -> new StallWatch(it.turns::get));
            return trunk.quietNanos() + board.nanos();
        }

        @Override
        public long unreachableNanos() {
            return Math.min(trunk.unreachableNanos(), quietNanos());
        }

        @Override
        public boolean isBackedUp() {
            return trunk.isBackedUp();
        }
    }
}
