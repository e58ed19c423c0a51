package dev.knotwork.sim.replication;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.RaftHost;
import dev.knotwork.replication.raft.Timing;
import dev.knotwork.sim.net.Clock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A seat of the group through all its restarts, doing for its {@link Raft} what a coordinator's threads do. */
final class SimMember {
    final int seat;
    SimDisk disk;
    SimDisk backup;

    /** Whether it has lost data and not caught up since. */
    boolean lost;

    /** Whether its disk is an old one that passes for intact, and has not yet been told better. */
    boolean rolledBack;

    long downUntil;
    long stalledUntil;
    long frozenUntil;

    private final SimGroup group;
    private final Clock clock;
    private @Nullable Life life;
    private long clockPercent = 100;
    private long clockOffset;

    SimMember(SimGroup group, int seat) {
        this.group = group;
        this.seat = seat;
        clock = group.clock;
        disk = blankDisk();
        backup = disk.copy();
    }

    SimDisk blankDisk() {
        return new SimDisk(HardState.blank(group.placement.members()), !group.placement.isHolder(seat));
    }

    /** Makes its clock fast or slow, so that no timeout is sure to be longer than another member's. */
    void setClockRate(long percent) {
        long before = ownNanos();
        clockPercent = percent;
        clockOffset += before - ownNanos();
    }

    private long ownNanos() {
        return clockOffset + clock.now() * clockPercent / 100;
    }

    Optional<Raft> raft() {
        return Optional.ofNullable(life).map(current -> current.raft);
    }

    /** Starts the member if it is due to, and otherwise gives it the time. */
    void tick() {
        if (life == null && clock.now() >= downUntil) {
            life = new Life(Timing.ALL_PEERS_MILLIS);
        } else if (clock.now() >= frozenUntil) {
            tell(Raft::tick);
        }
    }

    void tell(Consumer<Raft> event) {
        if (life != null) {
            life.tell(event);
        }
    }

    /** Some of the writes under way reach the disk, and the last of those may be torn. */
    void crash() {
        Life ended = life;
        life = null;
        frozenUntil = 0;
        if (ended != null) {
            int reached = clock.random.nextInt(ended.writes.size() + 1);
            for (int i = 0; i < reached; i++) {
                ended.writes.remove().accept(i < reached - 1 ? Integer.MAX_VALUE : clock.random.nextInt(4));
            }
            group.linksClosed(seat);
        }
    }

    /** From a start to the next stop. */
    private final class Life implements RaftHost {
        /** Each takes the most entries that it may write. */
        final ArrayDeque<IntConsumer> writes = new ArrayDeque<>();

        final Raft raft;
        private boolean syncing;
        private boolean applying;
        private int copies;
        private boolean copying;

        Life(int patienceMillis) {
            raft = new Raft(
                    new Raft.Options(seat, group.placement, patienceMillis, clock.random),
                    new Raft.Stored(disk.state, disk.checkpoint, disk.entries, disk.witness),
                    this);
        }

        void tell(Consumer<Raft> event) {
            if (life != this) {
                return;
            }
            if (clock.now() < frozenUntil) {
                clock.after(Math.min(frozenUntil - clock.now(), 200 * MILLIS), () -> tell(event));
                return;
            }
            event.accept(raft);
            group.oracle.observe(SimMember.this, raft);
            if (!applying && raft.hasEntriesToApply()) {
                applying = true;
                later(clock.spread(10 * MICROS, 5 * MILLIS), this::apply);
            }
        }

        @Override
        public long nowMillis() {
            return ownNanos() / MILLIS;
        }

        @Override
        public void send(int to, Envelope envelope) {
            group.send(seat, to, envelope);
        }

        @Override
        public void save(HardState state) {
            write(_ -> disk.state = state);
        }

        @Override
        public void append(List<Entry> entries) {
            write(most -> disk.write(entries, Math.min(most, entries.size())));
        }

        @Override
        public void wantCheckpoint(int from) {
            if (!copying && !group.members.get(from).disk.witness) {
                copying = true;
                int copy = ++copies;
                Position checkpoint = group.members.get(from).disk.checkpoint;
                later(clock.spread(MILLIS, SECONDS), () -> {
                    if (copy == copies) {
                        install(checkpoint, false);
                    }
                });
            }
        }

        /** A copy that has just finished is installed all the same. */
        @Override
        public void unwantCheckpoint() {
            if (copying && !clock.oneIn(4)) {
                copying = false;
                copies++;
            }
        }

        @Override
        public void wantEmptyCheckpoint(Position at) {
            later(clock.spread(10 * MICROS, 50 * MILLIS), () -> install(at, true));
        }

        private void install(Position checkpoint, boolean empty) {
            crash();
            Raft.Installing how = raft.installing(checkpoint, empty);
            if (how != Raft.Installing.REFUSED) {
                group.count(empty ? "empty checkpoints installed" : "checkpoints installed");
                if (empty != disk.witness) {
                    group.count(empty ? "states dropped" : "witnesses that took a state");
                }
                SimDisk before = disk.copy();
                disk.checkpoint = checkpoint;
                disk.witness = empty;
                disk.entries.removeIf(old -> how == Raft.Installing.OVER_LOG || old.index <= checkpoint.index());
                group.oracle.checkKept(seat, before, disk);
                group.oracle.checkProtected();
            }
            life = new Life(0);
        }

        private void write(IntConsumer write) {
            writes.add(write);
            beginSync();
        }

        private void beginSync() {
            if (!syncing && !writes.isEmpty()) {
                syncing = true;
                int count = writes.size();
                later(clock.spread(200 * MICROS, 10 * MILLIS), () -> endSync(count));
            }
        }

        private void endSync(int count) {
            if (clock.now() < stalledUntil) {
                later(Math.min(stalledUntil - clock.now(), 50 * MILLIS), () -> endSync(count));
                return;
            }
            for (int i = 0; i < count; i++) {
                writes.remove().accept(Integer.MAX_VALUE);
            }
            rolledBack &= !(raft.isAdmitted() && writes.isEmpty());
            syncing = false;
            raft.synced(count);
            beginSync();
            group.oracle.checkProtected();
        }

        private void apply() {
            applying = false;
            for (Entry entry : raft.toApply(Long.MAX_VALUE)) {
                if (!raft.isWitness()) {
                    group.oracle.applied(seat, entry);
                }
                raft.applied(entry.index);
                if (clock.now() >= stalledUntil && clock.oneIn(20)) {
                    disk.checkpoint = entry.position();
                    long base = entry.index - clock.random.nextInt(40);
                    raft.compact(base);
                    disk.entries.removeIf(old -> old.index < base);
                }
            }
        }

        private void later(long nanos, Runnable action) {
            clock.after(nanos, () -> tell(_ -> action.run()));
        }
    }
}
