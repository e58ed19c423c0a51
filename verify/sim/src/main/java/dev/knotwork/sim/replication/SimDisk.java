package dev.knotwork.sim.replication;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import java.util.ArrayList;
import java.util.List;

/** What one member has synced. The replica's state is its checkpoint's position, since the oracle knows the rest. */
final class SimDisk {
    HardState state;
    Position checkpoint = Position.FOUNDING;
    final List<Entry> entries = new ArrayList<>();

    SimDisk(HardState state) {
        this.state = state;
    }

    SimDisk copy() {
        SimDisk copy = new SimDisk(state);
        copy.checkpoint = checkpoint;
        copy.entries.addAll(entries);
        return copy;
    }

    Position last() {
        return entries.isEmpty() ? checkpoint : entries.getLast().position();
    }

    /** Replaces the log from the first of these entries on, with so many of them. */
    void write(List<Entry> more, int count) {
        truncate(more.getFirst().index);
        entries.addAll(more.subList(0, count));
    }

    @Override
    public String toString() {
        return state.standing() + " to " + last() + " with its floor at " + state.floor();
    }

    void truncate(long index) {
        while (!entries.isEmpty() && entries.getLast().index >= index) {
            entries.removeLast();
        }
    }
}
