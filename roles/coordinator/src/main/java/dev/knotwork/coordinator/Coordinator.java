package dev.knotwork.coordinator;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.backup.GroupNames;
import dev.knotwork.coordinator.backup.Pins;
import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.coordinator.forget.ClockReader;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.forget.MajorityClock;
import dev.knotwork.coordinator.growth.Repeater;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.net.Listener;
import dev.knotwork.net.LoadGauge;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.NodeMessage.Host;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.trunk.LaneService;
import dev.knotwork.protocol.trunk.Switchboard;
import dev.knotwork.protocol.trunk.Trunks;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.LeadSharing;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.DataFolder;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Packing;
import dev.knotwork.replication.member.Replication;
import dev.knotwork.store.ResultStore;
import dev.knotwork.store.StoredFiles;
import dev.knotwork.store.log.PackedResults;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One machine of a coordinator: its member of each shard of its stripe, and on the first stripe of the control group.
 * Each has a thread of its own. */
public final class Coordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

    private static final int CORES_PER_SWITCHBOARD = 4;
    private static final int MOST_SWITCHBOARDS = 8;

    /**
     * From this many stripes on, the control leader's machine leads no shard, and so hears from no hub but for the control group.
     * Hubs' packets take a third of a small machine, and all workers idle if it is late. See journal/where-the-nights-time-goes.md.
     */
    private static final int STRIPES_TO_SPARE_A_MACHINE = 4;

    private final CoordinatorConfig config;
    private final BooleanSupplier isSetAside;
    private final Predicate<Address> isStarved;

    /** As they were at the start. Their addresses may change, so ask {@link #whereabouts} for those. */
    private final Stripes stripes;

    private final Whereabouts whereabouts;
    private final int stripe;
    private final StripeFile stripeFile;
    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private final FileStore disk;
    private final Map<Integer, SocketLoop> loops = new HashMap<>();
    private final Map<Integer, LaneService> shards = new HashMap<>();
    private final List<SocketLoop> switchboards = new ArrayList<>();
    private final SequencedMap<String, GroupType> groups = new LinkedHashMap<>();
    private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
    private final LeadSharing sharing = new LeadSharing(new LoadGauge());
    private final StripeGrowth growth;
    private final Pins pins;
    private final MajorityClock clock;
    private final ClockReader clockReader;
    private volatile BooleanSupplier isKeptForControl = () -> false;
    private @Nullable Listener listener;
    private volatile @Nullable Forgetter forgetter;
    private volatile @Nullable Repeater forgetting;
    private @Nullable Repeater mender;
    private @Nullable Repeater seatRecorder;
    private @Nullable Repeater moveFollower;
    private volatile @Nullable ControlMember controlMember;
    private volatile @Nullable Replication replication;

    private Coordinator(CoordinatorConfig config, BooleanSupplier isSetAside, Predicate<Address> isStarved)
            throws IOException {
        this.isStarved = isStarved;
        this.isSetAside = isSetAside;
        this.config = config;
        this.whereabouts = new Whereabouts(config);
        this.stripes = whereabouts.get();
        this.stripe = stripes.stripeOf(config.advertised());
        this.stripeFile = new StripeFile(config.dir(), stripe, stripes.count());
        this.growth = new StripeGrowth(config, whereabouts, stripeFile, replicas);
        this.pins = new Pins(config.advertised(), groups);
        this.clock = new MajorityClock(stripes.coordinators(), InstantSource.system(), System::nanoTime);
        this.clockReader = new ClockReader(clock, config.credentials());
        this.disk = Files.getFileStore(DurableFolders.create(config.dir()));
    }

    /**
     * Returns once it listens, which for an earlier release's folder is after the {@link UpgradeGate}. Its groups join the other coordinators in the background.
     *
     * @param hubLoop the loop of the hub that shares its port. The caller closes it.
     * @param isSetAside whether that hub has been told that this coordinator should lead nothing
     * @param isStarved whether that hub finds that another coordinator is being kept from running
     * @param outvoted runs before it is halted because most coordinators have another number of shards
     */
    public static Coordinator start(
            CoordinatorConfig config,
            SocketLoop hubLoop,
            BooleanSupplier isSetAside,
            Predicate<Address> isStarved,
            Runnable outvoted)
            throws IOException {
        if (!config.stripes().machines().contains(config.advertised())) {
            throw new KnotworkException(
                    "This coordinator's address, " + config.advertised() + ", is not among the cluster's, "
                            + config.stripes().machines() + ". Write it the same way in both.");
        }
        new SeatRecord(config).refuseStranger();
        LevelFile level = new LevelFile(config.dir());
        UpgradeGate.pass(config);
        Coordinator coordinator = new Coordinator(config, isSetAside, isStarved);
        try {
            level.keep();
            coordinator.open(hubLoop, outvoted);
        } catch (IOException | RuntimeException e) {
            coordinator.close();
            throw e;
        }
        return coordinator;
    }

    /**
     * Follows other machines to their new addresses from now on.
     *
     * @param heard the moves that its hub knows of
     * @param replaced is given the reason, if this machine's own place has gone to another
     */
    public void followMoves(Supplier<List<Stripes.Moved>> heard, Consumer<String> replaced) {
        moveFollower = new Repeater("moves", "The machines' new addresses cannot be recorded", () -> {
            List<Stripes.Moved> moves = heard.get();
            try {
                if (whereabouts.learn(moves)) {
                    Objects.requireNonNull(replication)
                            .relocate(whereabouts.get().machinesOf(stripe));
                    Optional.ofNullable(controlMember)
                            .ifPresent(member ->
                                    member.loop().execute(() -> member.control().learn(moves)));
                }
            } catch (KnotworkException e) {
                replaced.accept(String.valueOf(e.getMessage()));
                return Repeater.Next.DONE;
            }
            whereabouts.record();
            return Repeater.Next.SOON;
        });
    }

    @Override
    public void close() throws IOException {
        growth.close();
        pins.close();
        clockReader.close();
        if (forgetting != null) {
            forgetting.close();
        }
        if (mender != null) {
            mender.close();
        }
        if (seatRecorder != null) {
            seatRecorder.close();
        }
        if (moveFollower != null) {
            moveFollower.close();
        }
        if (listener != null) {
            listener.close();
        }
        loops.values().forEach(SocketLoop::close);
        switchboards.forEach(SocketLoop::close);
        if (replication != null) {
            replication.close();
        }
    }

    private void open(SocketLoop hubLoop, Runnable outvoted) throws IOException {
        stripes.shardsOf(stripe).forEach(this::addShard);
        if (stripe == 0) {
            addControl();
        } else {
            addLoop(Hello.CONTROL, "directory", _ -> new DirectoryService(whereabouts));
            addLoop(
                    Hello.OPERATOR,
                    "operator",
                    own -> new Orders(own, config, whereabouts, replicas, growth, pins, null));
        }
        listen(hubLoop);
        clockReader.start(
                stripes.machinesOf(stripe).stream()
                        .filter(machine -> !machine.equals(config.advertised()))
                        .map(stripes.machines()::indexOf)
                        .<Supplier<Address>>map(
                                place -> () -> whereabouts.get().machines().get(place))
                        .toList(),
                () -> replicas.values().forEach(ShardReplica::reconsider));
        Membership seats = Membership.of(stripes.machinesOf(stripe), config.advertised());
        try (var _ = new DataFolder(config.dir(), seats, groups.keySet())) {
            stripeFile.bringUpToDate();
        }
        replication = Replication.start(
                config.listen(),
                config.advertised(),
                stripes.machinesOf(stripe),
                config.dir(),
                config.credentials(),
                groups,
                "the keys of stripe " + (stripe + 1) + " of " + stripes.count(),
                outvoted);
        pins.serve(replication);
        growth.fill();
        Group last = replication.group(groups.lastEntry().getKey());
        seatRecorder = new Repeater("seat", "The seat cannot be recorded", () -> recordSeatOnceLed(last));
    }

    private Repeater.Next recordSeatOnceLed(Group group) {
        if (group.status().applied() <= 0) {
            return Repeater.Next.SOON;
        }
        new SeatRecord(config).write();
        return Repeater.Next.DONE;
    }

    private void listen(SocketLoop hubLoop) {
        int cores = Runtime.getRuntime().availableProcessors();
        while (switchboards.size() < Math.clamp(cores / CORES_PER_SWITCHBOARD, 1, MOST_SWITCHBOARDS)) {
            switchboards.add(SocketLoop.start("trunks", config.credentials(), loop -> new Switchboard(loop, shards)));
        }
        Map<Integer, List<SocketLoop>> services =
                new HashMap<>(Map.of(Hello.HUB, List.of(hubLoop), Hello.TRUNK, switchboards));
        loops.forEach((service, loop) -> services.put(service, List.of(loop)));
        listener = Listener.openShared(config.listen(), config.credentials(), services);
    }

    private void addShard(int number) {
        String name = GroupNames.ofShard(stripes, number);
        int place = stripes.machines().indexOf(config.advertised()) * stripes.shardsEach() + stripes.storeOf(number);
        StoreMemory memory = StoreMemory.of(heapBytes, stripes.shardsEach(), place);
        addLoop(number, name, loop -> {
            Shard shard = new Shard(loop, number, stripes.shards(), this::status, clock.forDating());
            Replica.Factory stores = (dir, group) -> {
                ShardReplica replica = new ShardReplica(
                        ResultStore.open(dir, memory.recentBytes(), memory.filterBytes(), memory.mappedBytes()),
                        group,
                        loop,
                        shard,
                        marks -> clockReader.isReady() && growth.mayServe(marks),
                        clock.forForgetting());
                replicas.put(number, replica);
                return replica;
            };
            groups.put(
                    name,
                    new GroupType(
                            Replica.Factory.onMajority(stores),
                            StoredFiles::checks,
                            () -> shard.isReached(whereabouts.get()),
                            () -> isSetAside.getAsBoolean() || isKeptForControl.getAsBoolean(),
                            isStarved,
                            false,
                            new Packing(PackedResults::pack, PackedResults::unpack),
                            sharing));
            shards.put(
                    number,
                    new LaneService(
                            loop,
                            shard,
                            (lane, e) -> LOG.error("Closing the {}, whose input could not be handled", lane, e)));
            return shards.get(number);
        });
    }

    private void addControl() {
        addLoop(Hello.CONTROL, "control", loop -> {
            ControlConfig settings = new ControlConfig(config.name(), stripes, heapBytes / 4, clock.forDating());
            Trunks<Control> trunks = new Trunks<>(loop, lanes -> new Control(lanes, settings));
            Control control = trunks.role();
            if (stripes.count() >= STRIPES_TO_SPARE_A_MACHINE) {
                isKeptForControl = control::isLeading;
            }
            ControlMember member = new ControlMember(control, loop);
            controlMember = member;
            growth.finishWith(member);
            control.explainWith(this::obstacle);
            groups.put(
                    "control",
                    new GroupType(
                            (dir, group) -> {
                                ControlReplica replica = new ControlReplica(dir, group, loop, control);
                                pins.lookOutWith(replica::outlook);
                                return replica;
                            },
                            ControlReplica::checks,
                            () -> control.isReached(whereabouts.get()),
                            isSetAside,
                            isStarved,
                            new SeatRecord(config).exists(),
                            Packing.NONE,
                            LeadSharing.none()));
            addLoop(
                    Hello.OPERATOR,
                    "operator",
                    own -> new Orders(own, config, whereabouts, replicas, growth, pins, member));
            Forgetter jobs = new Forgetter(member, config.advertised(), leaders());
            forgetter = jobs;
            forgetting = new Repeater("forget", "Forgetting has to wait", jobs);
            mender = new Repeater(
                    "mend",
                    "The shards cannot be brought into step yet",
                    new Mender(member, config.advertised(), leaders()));
            return trunks;
        });
    }

    private Leaders leaders() {
        return new Leaders(whereabouts, config.credentials());
    }

    private void addLoop(int service, String name, Function<Loop, Endpoint> factory) {
        loops.put(service, SocketLoop.start(name, config.credentials(), factory));
    }

    /** Why this coordinator cannot help to elect a leader of the control group, if it cannot. */
    private Optional<String> obstacle() {
        return Optional.ofNullable(replication)
                .map(started -> started.group("control").status().obstacle());
    }

    /** Whether each of its members has caught up, is sound and knows a leader. */
    public boolean isReady() {
        Replication started = replication;
        return started != null
                && groups.keySet().stream()
                        .map(name -> started.group(name).status())
                        .allMatch(member -> !member.catchingUp() && !member.damaged() && member.leader() != null);
    }

    Host status() {
        String address = config.advertised().toString();
        Replication started = replication;
        List<GroupStatus> members = started == null
                ? List.of()
                : groups.keySet().stream()
                        .map(name -> started.group(name).status())
                        .toList();
        boolean catchingUp = started == null || members.stream().anyMatch(GroupStatus::catchingUp);
        List<String> troubles = Stream.of(
                        clock.trouble().stream(),
                        Optional.ofNullable(forgetter).flatMap(Forgetter::trouble).stream(),
                        Stream.ofNullable(controlMember).flatMap(member -> member.control().backupTroubles().stream()),
                        members.stream()
                                .filter(GroupStatus::damaged)
                                .map(member -> "has a damaged copy of " + member.name()
                                        + ", which its peers cannot replace yet."))
                .flatMap(Function.identity())
                .toList();
        List<Address> laggards = members.stream()
                .flatMap(member -> member.laggards().stream())
                .distinct()
                .toList();
        long free = 0;
        long total = 0;
        try {
            free = disk.getUsableSpace();
            total = disk.getTotalSpace();
        } catch (IOException e) {
            LOG.warn("Cannot tell how much disk is free: {}", e.toString());
        }
        return new Host(
                new Status.Coordinator(config.name(), address, true, catchingUp, free, total, troubles), laggards);
    }
}
