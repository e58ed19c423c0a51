package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.RestoredMachine;
import dev.knotwork.coordinator.backup.GroupNames;
import dev.knotwork.coordinator.backup.Rate;
import dev.knotwork.coordinator.control.Outlook;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.replication.folder.RestoredFolder;
import dev.knotwork.store.forget.Mending;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes backups of one cluster into one place. */
public final class Backups implements AutoCloseable {
    /** @param writtenBytes how much of it the place did not have */
    public record Taken(BackupManifest manifest, long writtenBytes) {}

    private final Stripes stripes;
    private final Credentials credentials;
    private final CoordinatorLinks coordinators;
    private final BackupList catalog;
    private final Rate rate;

    public Backups(Stripes stripes, Credentials credentials, BackupPlace place, Rate rate) {
        this.stripes = stripes;
        this.credentials = credentials;
        this.coordinators = new CoordinatorLinks(credentials);
        this.catalog = new BackupList(place);
        this.rate = rate;
    }

    /**
     * @param keep how many backups stay, with this one
     * @param full whether to trust nothing that the place has
     */
    public Taken take(int keep, boolean full) throws IOException {
        long begun = System.currentTimeMillis();
        Outlook before = soundOutlook();
        requireMended();
        Map.Entry<Integer, Integer> last = catalog.revisions().lastEntry();
        int number = last == null ? 1 : last.getKey() + 1;
        Optional<BackupManifest> earlier = catalog.latestSound();
        if (earlier.isPresent()) {
            requireOwn(earlier.get(), cluster());
        }
        BackupManifest base = earlier.filter(backup ->
                        !full && backup.number() == number - 1 && backup.shape().equals(shape()))
                .orElse(null);
        FileCopier files = new FileCopier(
                catalog.place(),
                BackupList.shardPrefix(number),
                new ConcurrentHashMap<>(full ? Map.of() : catalog.pieces()));
        List<BackupManifest.Copy> shards = Together.map(
                IntStream.range(0, stripes.shards()).boxed().toList(),
                shard -> copyShard(shard, base == null ? null : base.shards().get(shard), files));
        // The control group comes last, so that it knows of every forgetting that any of the shards has seen.
        BackupManifest.Orders orders = copyControl(number, 0, before.mended());
        requireMended();
        requireSamePast(before.mended());
        BackupManifest manifest =
                new BackupManifest(number, 0, RestoredFolder.FORMAT, shape(), begun, before.mended(), shards, orders);
        if (!catalog.revisions().containsKey(number)) {
            catalog.requirePieces(manifest);
        }
        if (!catalog.add(manifest)) {
            throw new KnotworkException(
                    "Another backup into " + catalog.place() + " has finished meanwhile, so this one is given up.");
        }
        catalog.prune(manifest, keep);
        return new Taken(
                manifest,
                files.writtenBytes()
                        + orders.control().pieces().mapToLong(Piece::length).sum());
    }

    /** A text that changes with every order that the cluster takes. */
    public String ordersMark() throws IOException {
        return soundOutlook().orders();
    }

    /** Brings the latest backup's orders up to date, and returns it. It is empty if there is no backup yet. */
    public Optional<BackupManifest> copyOrders() throws IOException {
        while (true) {
            Map.Entry<Integer, Integer> last = catalog.revisions().lastEntry();
            if (last == null) {
                return Optional.empty();
            }
            BackupManifest latest = catalog.read(last.getKey(), last.getValue());
            if (latest.orders().mark().equals(ordersMark())) {
                return Optional.of(latest);
            }
            requireOwn(latest, cluster());
            if (!latest.shape().equals(shape())) {
                throw new KnotworkException("The cluster has another shape than in backup " + latest.number() + ".");
            }
            BackupManifest revised =
                    latest.withOrders(copyControl(latest.number(), latest.revision() + 1, latest.mended()));
            requireSamePast(latest.mended());
            if (catalog.add(revised)) {
                catalog.pruneRevisions(revised);
                return Optional.of(revised);
            }
        }
    }

    private BackupManifest.Copy copyShard(int shard, BackupManifest.@Nullable Copy earlier, FileCopier files)
            throws IOException {
        List<Address> members = stripes.membersOf(shard);
        return new GroupCopier(coordinators, GroupNames.ofShard(stripes, shard), members, files, rate)
                .copy(
                        "shard " + shard,
                        earlier,
                        member -> RestoredMachine.holds(stripes, members.indexOf(member), shard));
    }

    /** The mark is read first, so the copy has every order that it stands for. */
    private BackupManifest.Orders copyControl(int number, int revision, long mended) throws IOException {
        long millis = System.currentTimeMillis();
        String mark = requireSamePast(mended).orders();
        FileCopier files =
                new FileCopier(catalog.place(), BackupList.ordersPrefix(number, revision), new ConcurrentHashMap<>());
        return new BackupManifest.Orders(
                millis,
                mark,
                new GroupCopier(coordinators, GroupNames.CONTROL, stripes.controlMembers(), files, rate)
                        .copy("the control group", null, _ -> true));
    }

    private long cluster() throws IOException {
        return CoordinatorLinks.patiently("the control group", () -> {
            CoordinatorLinks.Lead lead = coordinators.lead(GroupNames.CONTROL, stripes.controlMembers());
            try (HeldCheckpoint pinned =
                    new HeldCheckpoint(coordinators, lead.machine(), GroupNames.CONTROL, lead.reached(), rate)) {
                return pinned.opened().cluster();
            }
        });
    }

    private void requireOwn(BackupManifest backup, long cluster) {
        if (backup.orders().control().cluster() != cluster) {
            throw new KnotworkException(catalog.place()
                    + " holds the backups of another cluster, which this one would replace. Choose another place.");
        }
    }

    /** A cluster that has lost data must not replace the backups that may be needed. */
    private Outlook soundOutlook() throws IOException {
        Outlook outlook = coordinators.outlook(stripes.controlMembers());
        if (outlook.held()) {
            throw lostData();
        } else if (outlook.stripesInUse() != stripes.count()) {
            throw new KnotworkException("The cluster is gaining stripes. Back it up after `knotwork await-stripes`.");
        }
        return outlook;
    }

    private void requireMended() throws IOException {
        if (Mending.Survey.of(new Leaders(stripes, credentials)).needsMending()) {
            throw lostData();
        }
    }

    private Outlook requireSamePast(long mended) throws IOException {
        Outlook outlook = soundOutlook();
        if (outlook.mended() != mended) {
            throw new KnotworkException(
                    "The cluster has gone on from a loss since the backup began, so it needs a new one.");
        }
        return outlook;
    }

    private static KnotworkException lostData() {
        return new KnotworkException(
                "The cluster has been restored or has lost data, and is not backed up until it has gone"
                        + " on from that. See `knotwork health`.");
    }

    private BackupManifest.Shape shape() {
        return new BackupManifest.Shape(stripes.coordinators(), stripes.count(), stripes.shardsEach());
    }

    @Override
    public void close() {
        coordinators.close();
    }
}
