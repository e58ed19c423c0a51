package dev.knotwork.sim.cluster;

import dev.knotwork.coordinator.shard.Results;

/** What one shard's committed log comes to. */
interface ShardState {
    void commit(byte[] entry);

    /**
     * What a leader can read, which for a deposed one is not all.
     *
     * @param onRetirement run whenever an entry of this term retires results
     */
    Results seenIn(Raft.Term term, Runnable onRetirement);
}
