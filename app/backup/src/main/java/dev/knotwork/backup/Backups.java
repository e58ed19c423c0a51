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
import dev.knotwork.store.forget.Mending;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes backups of one cluster into one place. */
public final class Backups implements AutoCloseable {
    /** @param writtenBytes how much of it the place did not have */
    public record Taken(BackupManifest manifest, long writtenBytes) {}

    /** The latest backup can take no more orders. */
    static final class Outdated extends IOException {
        private static final long serialVersionUID = 1;

        Outdated(String why) {
            super(why);
        }
    }

    private final Supplier<Stripes> whereabouts;
    private final Stripes atStart;
    private final Credentials credentials;
    private final CoordinatorLinks coordinators;
    private final BackupList catalog;
    private final Pruning pruning;
    private final Rate rate;

    /** @param whereabouts follows the machines when they move */
    public Backups(Supplier<Stripes> whereabouts, Credentials credentials, BackupPlace place, Rate rate) {
        this.whereabouts = whereabouts;
        this.atStart = whereabouts.get();
        this.credentials = credentials;
        this.coordinators = new CoordinatorLinks(credentials);
        this.catalog = new BackupList(place);
        this.pruning = new Pruning(catalog);
        this.rate = rate;
    }

    /** Its shape stays as it was. */
    private Stripes stripes() {
        Stripes now = whereabouts.get();
        return now.count() == atStart.count() ? now : atStart;
    }

    /**
     * @param keep how many backups stay, with this one, if the operator has said
     * @param full whether to trust nothing that the place has
     */
    public Taken take(OptionalInt keep, boolean full) throws IOException {
        long begun = System.currentTimeMillis();
        Outlook before = soundOutlook();
        requireMended();
        int number = catalog.nextNumber();
        List<BackupManifest> earlier = catalog.sound();
        if (!earlier.isEmpty()) {
            requireOwn(earlier.getFirst(), cluster());
            requireNoRehearsal(earlier, before.mended());
        }
        Map.Entry<Integer, Integer> last = catalog.revisions().lastEntry();
        BackupManifest base = earlier.stream()
                .filter(backup -> !full
                        && last != null
                        && backup.number() == last.getKey()
                        && backup.shape().equals(shape()))
                .findFirst()
                .orElse(null);
        Taken taken;
        try {
            taken = copy(number, begun, before, base, full);
        } catch (BackupPlace.Unwritten e) {
            throw withRoomFreed(number, e);
        }
        pruning.backupsBefore(taken.manifest(), keep);
        return taken;
    }

    private Taken copy(int number, long begun, Outlook before, @Nullable BackupManifest base, boolean full)
            throws IOException {
        FileCopier files = new FileCopier(
                catalog.place(),
                BackupList.shardPrefix(number),
                new ConcurrentHashMap<>(full ? Map.of() : catalog.pieces()));
        List<BackupManifest.Copy> shards = Together.map(
                IntStream.range(0, atStart.shards()).boxed().toList(),
                shard -> copyShard(shard, base == null ? null : base.shards().get(shard), files));
        // The control group comes last, so that it knows of every forgetting that any of the shards has seen.
        BackupManifest.Orders orders = copyControl(number, 0, before.mended());
        requireMended();
        requireSamePast(before.mended());
        BackupManifest manifest =
                new BackupManifest(number, 0, formatOf(orders.mark()), shape(), begun, before.mended(), shards, orders);
        if (!catalog.add(manifest)) {
            throw new KnotworkException(
                    "Another backup into " + catalog.place() + " has ended meanwhile, so this one is given up.");
        }
        return new Taken(
                manifest,
                files.writtenBytes()
                        + orders.control().pieces().mapToLong(Piece::length).sum());
    }

    /** The place may be full, and would then stay so. */
    private IOException withRoomFreed(int number, IOException failure) {
        try {
            return pruning.failed(number)
                    ? new IOException(
                            failure.getMessage() + ". What this backup had written has been removed.", failure)
                    : failure;
        } catch (IOException e) {
            failure.addSuppressed(e);
            return failure;
        }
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
            BackupManifest latest = readLatest(last.getKey(), last.getValue());
            Outlook now = soundOutlook();
            boolean fits = latest.shape().equals(shape()) && latest.mended() == now.mended();
            if (fits && latest.orders().mark().equals(now.orders())) {
                return Optional.of(latest);
            }
            requireOwn(latest, cluster());
            if (!fits) {
                throw new Outdated(
                        "The cluster has another shape or another past than in backup " + latest.number() + ".");
            }
            BackupManifest.Orders orders = copyControl(latest.number(), latest.revision() + 1, latest.mended());
            if (!formatOf(orders.mark()).equals(latest.folderFormat())) {
                throw new Outdated("The cluster has been finalized since backup " + latest.number() + ".");
            }
            if (catalog.revise(latest, orders)) {
                pruning.revisionsBefore(latest.withOrders(orders));
                return Optional.of(latest.withOrders(orders));
            }
        }
    }

    private BackupManifest readLatest(int number, int revision) throws IOException {
        try {
            return catalog.read(number, revision);
        } catch (DamagedDataException e) {
            throw new Outdated(String.valueOf(e.getMessage()));
        }
    }

    private static String formatOf(String mark) {
        return BackupManifest.folderFormatAt(Outlook.levelIn(mark));
    }

    private BackupManifest.Copy copyShard(int shard, BackupManifest.@Nullable Copy earlier, FileCopier files)
            throws IOException {
        Supplier<List<Address>> members = () -> stripes().membersOf(shard);
        return new GroupCopier(coordinators, GroupNames.ofShard(atStart, shard), members, files, rate)
                .copy("shard " + shard, earlier, seat -> RestoredMachine.holds(atStart, seat, shard));
    }

    /** The mark is read first, so the copy has every order that it stands for. It has no later forget, drop or level either. */
    private BackupManifest.Orders copyControl(int number, int revision, long mended) throws IOException {
        FileCopier files =
                new FileCopier(catalog.place(), BackupList.ordersPrefix(number, revision), new ConcurrentHashMap<>());
        while (true) {
            long millis = System.currentTimeMillis();
            String mark = requireSamePast(mended).orders();
            BackupManifest.Copy copy = new GroupCopier(
                            coordinators, GroupNames.CONTROL, this::controlMembers, files, rate)
                    .copyFromLeader("the control group");
            String after = requireSamePast(mended).orders();
            if (Outlook.discardsIn(after).equals(Outlook.discardsIn(mark))
                    && formatOf(after).equals(formatOf(mark))) {
                return new BackupManifest.Orders(millis, mark, copy);
            }
        }
    }

    private List<Address> controlMembers() {
        return stripes().controlMembers();
    }

    /**
     * A restored cluster cannot tell whether it is the real one. It is not if the cluster that it came of still answers, or has
     * been backed up since this one first was.
     */
    private void requireNoRehearsal(List<BackupManifest> latestFirst, long past) throws IOException {
        BackupManifest latest = latestFirst.getFirst();
        if (latest.mended() == past) {
            return;
        }
        boolean isOutlived = latest.mended() < past && latestFirst.stream().anyMatch(backup -> backup.mended() == past);
        if (isOutlived || (latest.mended() < past && isRunning(latest))) {
            throw new KnotworkException(
                    catalog.place() + " holds the backups of a cluster that is still running, and this one"
                            + " was restored beside it. Give a rehearsal a place of its own. Otherwise stop that cluster, and choose a new place.");
        }
    }

    private boolean isRunning(BackupManifest backup) throws IOException {
        List<Address> machines = Stream.concat(Stream.of(backup.orders().control()), backup.shards().stream())
                .map(copy -> Address.parse(copy.machine()))
                .distinct()
                .toList();
        return coordinators
                .anyOutlook(machines)
                .filter(other -> other.mended() == backup.mended())
                .isPresent();
    }

    private long cluster() throws IOException {
        return CoordinatorLinks.patiently("the control group", () -> {
            CoordinatorLinks.Lead lead = coordinators.lead(GroupNames.CONTROL, controlMembers());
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
        Outlook outlook = coordinators.outlook(this::controlMembers);
        if (outlook.held()) {
            throw lostData();
        } else if (outlook.stripesInUse() != atStart.count()) {
            throw new KnotworkException("The cluster is gaining stripes. Back it up after `knotwork await-stripes`.");
        }
        return outlook;
    }

    private void requireMended() throws IOException {
        if (Mending.Survey.of(new Leaders(this::stripes, credentials)).needsMending()) {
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
        return new BackupManifest.Shape(atStart.coordinators(), atStart.count(), atStart.shardsEach());
    }

    @Override
    public void close() {
        coordinators.close();
    }
}
