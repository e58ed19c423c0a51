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
    /** Disks are measured once a second, so two rations may be spent unseen. A small result takes twice its size, with its index. */
    private static final int PARTS = 4;

    /** Less is the same as none, so that the pause comes at some point. */
    private static final long LEAST_BYTES = 1 << 20;

    private SaveRoom() {}

    /** What each shard may save until the next poll. It is empty if too few of the machines have reported. */
    static OptionalLong ofEachShard(List<Status.Coordinator> stripe, int shards) {
        long[] spare = stripe.stream()
                .filter(Status.Coordinator::up)
                .mapToLong(SaveRoom::spareBytes)
                .sorted()
                .toArray();
        int majority = stripe.size() / 2 + 1;
        if (spare.length < majority) {
            return OptionalLong.empty();
        }
        long bytes = spare[spare.length - majority];
        return OptionalLong.of(bytes < LEAST_BYTES ? 0 : bytes / PARTS / shards);
    }

    private static long spareBytes(Status.Coordinator host) {
        return host.totalDiskBytes() == 0
                ? Long.MAX_VALUE
                : host.freeDiskBytes() - DiskReserve.ownPartOf(host.totalDiskBytes());
    }
}
