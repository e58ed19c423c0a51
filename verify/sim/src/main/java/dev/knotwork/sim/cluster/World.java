package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.coordinator.control.Ledger;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.NodeMessage.Host;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.trunk.LaneService;
import dev.knotwork.protocol.trunk.Switchboard;
import dev.knotwork.protocol.trunk.Trunks;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.LaneCosts;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster that runs one program. */
public final class World {
    private static final int COORDINATORS = 5;

    /** In each stripe, as a rule. */
    public static final int SHARDS = 5;

    public final Clock clock;
    public final Shape shape;
    final Program program;
    final boolean forgets;
    final InstantSource calendar;
    public final Network network;
    public final Oracle oracle;
    public final Orphans orphans;
    public final SetAsides setAside = new SetAsides();

    /** Most workers that start from now on send every claim in a section, however many are duplicates. */
    public boolean eagerSections;

    /** Workers take every call for short, so that it may be a row. */
    public boolean eagerRows;

    /** What it costs a worker's loop to find a call's name, as a search of its calls does for each. */
    public long readNanos;

    /** How many bodies have begun as rows, and ended in a small value. */
    public long rowsEnded;

    /** The machines of the first stripe, then those of the second, and so on. */
    public final List<Machine> coordinators;

    final Stripes stripes;
    public final List<Machine> hubs;
    public final List<Machine> workerMachines;
    public final List<Client> clients = new ArrayList<>();
    final Map<Node, ScriptedWorker> workers = new LinkedHashMap<>();

    /** The shards' groups by number, and then the control group. */
    public final List<Raft> groups = new ArrayList<>();

    private final Dealings dealings = new Dealings(this);
    private final List<ShardState> shardStates = new ArrayList<>();
    private final Map<Machine, Hub> hubLogic = new LinkedHashMap<>();

    /** How many keys each member of each shard last said that it had pending. */
    private final Map<String, Integer> shardClaims = new TreeMap<>();

    public World(Clock clock, Shape shape, Program program) {
        this(clock, shape, program, null);
    }

    /** @param stores null unless the cluster is to forget or be mended */
    public World(Clock clock, Shape shape, Program program, @Nullable Stores stores) {
        forgets = stores != null;
        calendar = () -> Instant.EPOCH.plusNanos(clock.now());
        this.clock = clock;
        this.shape = shape;
        this.program = program;
        network = new Network(clock, shape.roundTrip());
        oracle = new Oracle(program);
        orphans = new Orphans(this);
        network.taps.addAll(List.of(oracle, orphans, setAside, dealings, new ShardReports()));
        coordinators = machines("coordinator", COORDINATORS * shape.stripes(), this::bootCoordinator);
        stripes = new Stripes(
                coordinators.stream().map(machine -> machine.address).toList(), shape.stripes(), shape.shards());
        hubs = machines("hub", shape.hubs(), machine -> startHub(new Node(network, machine, machine.name), true));
        workerMachines = machines("worker", shape.workers(), machine -> new ScriptedWorker(this, machine));
        for (int shard = 0; shard < stripes.shards(); shard++) {
            shardStates.add(
                    stores == null ? new MemoryShard(oracle::saved) : new StoredShard(stores::open, oracle::saved));
            groups.add(new Raft(
                    network, shard, stripe(stripes.stripeOf(shard)), shardStates.getLast()::commit, this::rests));
        }
        groups.add(new Raft(network, Hello.CONTROL, stripe(0), _ -> {}, this::rests));
    }

    /** Starts every machine, and lets the workers spread over the hubs. */
    public void boot() {
        Stream.concat(servers().stream(), workerMachines.stream())
                .forEach(machine -> clock.after(clock.random.nextLong(200 * MILLIS), machine::restart));
        clock.pass(5 * SECONDS);
    }

    public Client submit(List<Long> ids) {
        return add(new Client(this, ids, false));
    }

    /** Submits calls no faster than the cluster allows, as {@code Cluster.map} does. */
    public Client submitPaced(List<Long> ids) {
        return add(new Client(this, ids, true));
    }

    private Client add(Client client) {
        clients.add(client);
        network.taps.add(client);
        return client;
    }

    StoredShard stored(int shard) {
        return (StoredShard) shardStates.get(shard);
    }

    List<Address> seeds() {
        return stripes.controlMembers();
    }

    List<Machine> stripe(int number) {
        return coordinators.subList(number * COORDINATORS, (number + 1) * COORDINATORS);
    }

    /** Whether most of the machines of every stripe are sound. */
    boolean hasMajorities() {
        return IntStream.range(0, stripes.count())
                .allMatch(number ->
                        2 * stripe(number).stream().filter(Machine::isSound).count() > COORDINATORS);
    }

    public List<Machine> servers() {
        return Stream.concat(coordinators.stream(), hubs.stream()).toList();
    }

    public Collection<ScriptedWorker> liveWorkers() {
        workers.keySet().removeIf(node -> !node.isAlive());
        return workers.values();
    }

    /** Lets time pass until something is so, and returns how long that took. */
    public long await(long limit, String what, BooleanSupplier happened) {
        long start = clock.now();
        while (!happened.getAsBoolean()) {
            Violation.unless(clock.now() - start < limit, () -> what + " within " + limit / SECONDS + " s");
            clock.pass(5 * MILLIS);
        }
        return clock.now() - start;
    }

    /** Waits for every client's answers, and returns how long that took. */
    public long finish(long limit) {
        return await(
                limit, "P4: not every call finished", () -> clients.stream().allMatch(Client::isDone));
    }

    /** Checks that accepted calls are saved and that nothing is left behind, while runs are open and once they end. */
    public void drain(long limit) {
        awaitNone(
                limit,
                () -> Stream.of(
                                clients.stream().flatMap(client -> client.leftovers().stream()),
                                liveWorkers().stream().flatMap(worker -> worker.leftovers().stream()),
                                dealings.leftovers(),
                                hubLogic.entrySet().stream()
                                        .filter(hub -> !hub.getKey().nodes.isEmpty()
                                                && hub.getValue().pendingKeys() > 0)
                                        .map(hub -> hub.getKey() + " has keys pending at its hub"),
                                shardClaims.entrySet().stream()
                                        .filter(shard -> shard.getValue() > 0)
                                        .map(shard -> shard.getKey() + " has keys pending"))
                        .flatMap(Function.identity()));
        clients.forEach(client -> client.machine.kill());
        awaitNone(
                limit,
                () -> liveWorkers().stream()
                        .filter(worker -> !worker.slots.lanes.isEmpty())
                        .map(worker -> worker.node + " has a run open"));
    }

    private void awaitNone(long limit, Supplier<Stream<String>> leftovers) {
        long end = clock.now() + limit;
        do {
            Violation.unless(
                    clock.now() < end,
                    () -> "Something is left over: " + leftovers.get().limit(5).collect(Collectors.joining("; ")));
            clock.pass(SECONDS);
        } while (leftovers.get().findAny().isPresent());
    }

    private List<Machine> machines(String role, int count, Consumer<Machine> boot) {
        List<Machine> machines = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Machine machine = network.add(role + "-" + i);
            machine.boot = () -> boot.accept(machine);
            machines.add(machine);
        }
        return machines;
    }

    private boolean rests(Machine coordinator) {
        Hub hub = hubLogic.get(coordinator);
        return hub != null && hub.isSetAside();
    }

    private void startHub(Node node, boolean separate) {
        HubConfig config = new HubConfig(node.name, node.machine.address, seeds(), separate);
        node.start(
                Hello.HUB,
                loop -> new Trunks<>(loop, lanes -> {
                    Hub hub = new Hub(lanes, config);
                    hubLogic.put(node.machine, hub);
                    return new LaneCosts(loop, hub);
                }));
    }

    private void bootCoordinator(Machine machine) {
        Node node = new Node(network, machine, machine.name);
        startHub(node, false);
        int stripe = stripes.stripeOf(machine.address);
        Map<Integer, LaneService> shards = new TreeMap<>();
        stripes.shardsOf(stripe).forEach(shard -> shards.put(shard, startShard(node, shard)));
        node.start(Hello.TRUNK, loop -> new Switchboard(loop, shards));
        if (stripe > 0) {
            return;
        }
        node.start(Hello.CONTROL, loop -> {
            ControlConfig config = new ControlConfig(node.name, stripes, 1L << 30);
            Trunks<Control> trunks = new Trunks<>(loop, lanes -> new Control(lanes, config));
            Control control = trunks.role();
            groups.getLast().join(loop, term -> control.lead(term.number, term, ledger(term)), control::follow);
            return trunks;
        });
    }

    private LaneService startShard(Node node, int number) {
        Status.Coordinator host = new Status.Coordinator(
                node.name, node.machine.address.toString(), true, false, 1L << 40, 1L << 40, List.of());
        return node.start(number, loop -> {
            Shard shard = new Shard(loop, number, stripes.shards(), () -> new Host(host, List.of()), calendar);
            ShardState state = shardStates.get(number);
            Runnable announce = () -> loop.execute(shard::announceRetirement);
            groups.get(number)
                    .join(loop, term -> shard.lead(term.number, term, state.seenIn(term, announce)), shard::follow);
            return new LaneService(loop, new LaneCosts(loop, shard), (_, failure) -> {
                throw failure;
            });
        });
    }

    private Ledger ledger(Raft.Term term) {
        Ledger ledger = new Ledger();
        try {
            for (byte[] entry : groups.getLast().log.subList(0, term.applied)) {
                ledger.apply(ByteBuffer.wrap(entry));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ledger;
    }

    private final class ShardReports implements Network.Tap {
        @Override
        public void sent(SimLink link, Message message) {
            if (message instanceof NodeMessage.ShardReport report) {
                shardClaims.put(
                        link.node + "'s shard " + report.shard().number(),
                        report.shard().claims());
            }
        }
    }
}
