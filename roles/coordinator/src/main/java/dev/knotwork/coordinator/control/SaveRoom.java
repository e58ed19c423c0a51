package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import dev.knotwork.values.DiskReserve;
import java.util.List;
import java.util.OptionalLong;

/**
 * Rations what the shards of a stripe save, so that accepted work pauses while a majority can still record a {@code forget} or a
 * {@code cancel}. A minority's disks may fill, since the stripe goes on without those.
 */
final class SaveRoom {
    private SaveRoom() {}

    /** What each shard may save until the next poll. It is empty if too few of the machines have reported. */
    static OptionalLong ofEachShard(List<Status.Coordinator> stripe, int shards) {
        long[] rations = stripe.stream()
                .filter(Status.Coordinator::up)
                .mapToLong(host -> DiskReserve.rationOf(host.freeDiskBytes(), host.totalDiskBytes(), shards))
                .sorted()
                .toArray();
        int majority = stripe.size() / 2 + 1;
        return rations.length < majority ? OptionalLong.empty() : OptionalLong.of(rations[rations.length - majority]);
    }
}
