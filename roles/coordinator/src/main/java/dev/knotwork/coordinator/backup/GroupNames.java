package dev.knotwork.coordinator.backup;

import dev.knotwork.protocol.Stripes;

/** The names of a machine's Raft groups, which are also those of their folders. */
public final class GroupNames {
    public static final String CONTROL = "control";

    private GroupNames() {}

    public static String ofShard(Stripes stripes, int shard) {
        return "shard-" + stripes.storeOf(shard);
    }
}
