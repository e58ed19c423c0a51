package dev.knotwork.coordinator;

import dev.knotwork.coordinator.backup.GroupNames;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.replication.folder.RestoredFolder;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.raft.Placement;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.store.StoredFiles;
import dev.knotwork.values.FileCheck;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The folder of one machine of a coordinator, while it is made from a backup. Closing it unfinished leaves nothing. */
public final class RestoredMachine implements Closeable {
    private final Stripes stripes;
    private final int seat;
    private final RestoredFolder folder;

    public RestoredMachine(Path dir, Stripes stripes, Address machine) throws IOException {
        int stripe = stripes.stripeOf(machine);
        Membership seats = Membership.of(stripes.machinesOf(stripe), machine);
        List<String> groups = new ArrayList<>();
        stripes.shardsOf(stripe).forEach(shard -> groups.add(GroupNames.ofShard(stripes, shard)));
        if (stripe == 0) {
            groups.add(GroupNames.CONTROL);
        }
        this.stripes = stripes;
        seat = seats.own();
        folder = new RestoredFolder(dir, seats, groups);
        if (stripes.count() > 1) {
            new StripeFile(folder.stage(), stripe, stripes.count()).markInUse();
        }
    }

    /** Whether the coordinator in this seat keeps a shard's results while all are sound. */
    public static boolean holds(Stripes stripes, int seat, int shard) {
        return Placement.onMajority(stripes.coordinators(), stripes.storeOf(shard) % stripes.coordinators(), 0, 0)
                .isHolder(seat);
    }

    /**
     * Returns the folder for the shard's files, unless this machine is only its witness. A witness knows that the shard had
     * results, so the shard waits if none of its holders is restored.
     */
    public Optional<Path> addShard(int shard, long cluster, Position at) throws IOException {
        boolean holds = holds(stripes, seat, shard);
        Path state = folder.add(GroupNames.ofShard(stripes, shard), cluster, at, holds);
        return holds ? Optional.of(state) : Optional.empty();
    }

    public Path addControl(long cluster, Position at) throws IOException {
        return folder.add(GroupNames.CONTROL, cluster, at, true);
    }

    /** Reads a shard's files against the checksums that its store wrote. */
    public static void checkShard(Path state) throws IOException {
        for (FileCheck check : StoredFiles.checks(state)) {
            check.reading().run(FileCheck.Pace.FULL_SPEED);
        }
    }

    public void finish() throws IOException {
        folder.finish();
    }

    @Override
    public void close() throws IOException {
        folder.close();
    }
}
