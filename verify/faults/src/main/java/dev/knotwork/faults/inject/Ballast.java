package dev.knotwork.faults.inject;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.load.Load;
import java.util.Collections;
import java.util.List;

/** Moves the shards' logs on, so that a member that is behind has to copy a checkpoint. */
final class Ballast {
    static final long STEP = 256 << 20;

    private static final long MOST = 4L << 30;

    private Ballast() {}

    /** Returns when a coordinator has none of the segments that its shards' logs have now. */
    static void saveUntilTrimmed(Load load, LocalNode coordinator) {
        List<String> old = Disks.logSegments(coordinator);
        if (old.isEmpty()) {
            throw new KnotworkException("Found no log of a shard in " + coordinator.dir() + ".");
        }
        for (long saved = 0; !Collections.disjoint(old, Disks.logSegments(coordinator)); saved += STEP) {
            if (saved > MOST) {
                throw new KnotworkException(
                        coordinator.name() + " has not trimmed its logs after " + saved + " bytes.");
            }
            load.saveBallast(STEP);
        }
    }
}
