package dev.knotwork.sim.replication;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import java.util.ArrayList;
import java.util.List;

/** What one member has synced. The replica's state is its checkpoint's position, since the oracle knows the rest. */
final class SimDisk {
    HardState state;
    boolean witness;
    Position checkpoint = Position.FOUNDING;
    final List<Entry> entries = new ArrayList<>();

    SimDisk(HardState state, boolean witness) {
        this.witness = witness;
        this.state = state;
    }

    SimDisk copy() {
        SimDisk copy = new SimDisk(state, witness);
        copy.checkpoint = checkpoint;
        copy.entries.addAll(entries);
        return copy;
    }

    Position last() {
        return entries.isEmpty() ? checkpoint : entries.getLast().position();
    }

    /** Whether a committed entry's data is here, in the state or in the log. */
    boolean holds(Entry committed) {
        long slot = entries.isEmpty() ? -1 : committed.index - entries.getFirst().index;
        return committed.index <= checkpoint.index()
                ? !witness
                : slot >= 0 && slot < entries.size() && entries.get((int) slot) == committed;
    }

    /** Replaces the log from the first of these entries on, with so many of them. */
    void write(List<Entry> more, int count) {
        truncate(more.getFirst().index);
        entries.addAll(more.subList(0, count));
    }

    @Override
    public String toString() {
        return (witness ? "witness, " : "") + state.standing() + " to " + last() + " with its floor at "
                + state.floor();
    }

    void truncate(long index) {
        while (!entries.isEmpty() && entries.getLast().index >= index) {
            entries.removeLast();
        }
    }
}
