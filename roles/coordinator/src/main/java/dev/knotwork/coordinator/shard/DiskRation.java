package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.NodeMessage.Host;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.DiskReserve;
import java.util.function.Supplier;

/**
 * How much more a shard may save, by the control leader's last word. It outlasts the terms of both. A shard that hears no more goes
 * by its own disk, or it would stop for good once the last ration was spent.
 */
final class DiskRation {
    private static final long LAPSE_NANOS = 5_000_000_000L;
    private static final long RENEW_NANOS = 1_000_000_000;

    long bytes = Long.MAX_VALUE;

    private final Supplier<Host> host;
    private final int shards;
    private long lapsesAt = Long.MAX_VALUE;

    DiskRation(Supplier<Host> host, int shards) {
        this.host = host;
        this.shards = shards;
    }

    void heard(long itsBytes, long now) {
        bytes = itsBytes;
        lapsesAt = now + LAPSE_NANOS;
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (now >= lapsesAt) {
            Status.Coordinator here = host.get().coordinator();
            bytes = DiskReserve.rationOf(here.freeDiskBytes(), here.totalDiskBytes(), shards);
            lapsesAt = now + RENEW_NANOS;
        }
        return lapsesAt;
    }
}
