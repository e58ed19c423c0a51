package dev.knotwork.coordinator;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.coordinator.backup.Pins;
import dev.knotwork.coordinator.backup.Request;
import dev.knotwork.coordinator.control.BackupReport;
import dev.knotwork.coordinator.control.CensusResult;
import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ForgetJobs;
import dev.knotwork.coordinator.control.Given;
import dev.knotwork.coordinator.control.Hold;
import dev.knotwork.coordinator.control.Json;
import dev.knotwork.coordinator.control.Relocation;
import dev.knotwork.coordinator.control.Upgrade;
import dev.knotwork.coordinator.forget.ClockReader;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.forget.StripeRoom;
import dev.knotwork.coordinator.growth.Growth;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Hello#OPERATOR} service. Among its queries are:
 *
 * <ul>
 *   <li>The name of a {@link ShardOrder}, a shard's number, how many shards there are, and the order as JSON. A machine
 *       carries out one at a time, which bounds the cores and the disk that forgetting takes from runs.
 *   <li>{@code census NUMBER OFFSET}, which takes that census if the offset is 0, and gives a page of its {@link
 *       CensusResult}. An empty page is the last.
 *   <li>{@code retain SECONDS}, which sets the standing rule.
 *   <li>{@code begin-epoch NUMBER}, which does so with no census.
 * </ul>
 *
 * <p>It also takes {@code drop FUNCTION SALT}, {@code drain NAME UNDO}, mere questions, a backup's, and those of a {@link Growth}.
 * Those that go on the audit record end with the id and the words of a {@link Given}.
 */
final class Orders implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Orders.class);
    private static final ObjectMapper JSON = Json.MAPPER;
    private static final int NAMES_PER_PAGE = 8192;

    private final Loop loop;
    private final Supplier<Stripes> stripes;
    private final Path dir;
    private final Credentials credentials;
    private final StripeGrowth growth;
    private final Map<Integer, ShardReplica> shards;
    private final @Nullable ControlMember member;
    private final Pins pins;
    private final Lock steps = new ReentrantLock(true);

    /** The commands of an earlier release that are connected. No hub knows of them. */
    private final Map<Link, Status.Node> commands = new ConcurrentHashMap<>();

    /** One census or epoch begins at a time. */
    private final Object epochs = new Object();

    // The census whose pages are being fetched.
    private long censusNumber;
    private List<Key> names = List.of();

    /** @param member null on any stripe but the first */
    Orders(
            Loop loop,
            CoordinatorConfig config,
            Supplier<Stripes> stripes,
            Map<Integer, ShardReplica> shards,
            StripeGrowth growth,
            Pins pins,
            @Nullable ControlMember member) {
        this.loop = loop;
        this.stripes = stripes;
        this.dir = config.dir();
        this.credentials = config.credentials();
        this.growth = growth;
        this.pins = pins;
        this.shards = shards;
        this.member = member;
    }

    @Override
    public void received(Link link, Message message) {
        if (!(message instanceof Query query)) {
            link.close();
        } else if (query.verb().equals(UpgradeGate.QUESTION)) {
            link.send(
                    new Reply(query.id(), true, UpgradeGate.stateOfRunning(dir).name()), 0);
        } else if (query.verb().equals(ShardCount.QUESTION)) {
            link.send(
                    new Reply(query.id(), true, ShardCount.answer(stripes.get().shardsEach(), dir)), 0);
        } else {
            Thread.ofPlatform().daemon().name("order").start(() -> {
                Reply reply = reply(link.hello().caller(), query);
                loop.execute(() -> link.send(reply, 0));
            });
        }
    }

    private Reply reply(Caller caller, Query query) {
        try {
            Optional<?> answer = answer(caller, query.verb(), query.arguments());
            return answer.isPresent()
                    ? new Reply(query.id(), true, JSON.writeValueAsString(answer.get()))
                    : new Reply(query.id(), false, "it does not lead");
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not carry out the order {}: {}", query.verb(), e.toString());
            return new Reply(query.id(), false, String.valueOf(e.getMessage()));
        }
    }

    private Optional<?> answer(Caller caller, String verb, List<String> arguments) throws IOException {
        if (verb.equals("census")) {
            synchronized (epochs) {
                return census(Long.parseLong(arguments.getFirst()), Integer.parseInt(arguments.getLast()));
            }
        } else if (verb.equals("retain")) {
            Duration age = Duration.ofSeconds(Long.parseLong(arguments.getFirst()));
            return askControl(control -> control.retain(given(caller, arguments), age));
        } else if (verb.equals("drop")) {
            long salt = Long.parseLong(arguments.get(1));
            return askControl(control -> control.drop(given(caller, arguments), arguments.getFirst(), salt));
        } else if (verb.equals(Leaders.DRAIN)) {
            Vacate order = new Vacate(arguments.getFirst(), Boolean.parseBoolean(arguments.get(1)));
            return askControl(control -> control.vacate(given(caller, arguments), order));
        } else if (verb.equals(Leaders.FORGET)) {
            return askControl(control -> control.record(verb, given(caller, arguments)));
        } else if (verb.equals(Leaders.OWE)) {
            Hold.Owed order = JSON.readValue(arguments.getFirst(), Hold.Owed.class);
            return askControl(control -> control.owe(order));
        } else if (verb.equals(Leaders.ADD_JOB)) {
            ForgetJobs.Job job = JSON.readValue(arguments.getFirst(), ForgetJobs.Job.class);
            return askControl(control -> control.forgetJobs().map(jobs -> jobs.add(job)));
        } else if (verb.equals(Leaders.JOB_REPORT)) {
            int linesHad = Integer.parseInt(arguments.getLast());
            return askControl(control -> control.forgetJobs()
                    .map(jobs -> CompletableFuture.completedFuture(
                            jobs.report(arguments.getFirst(), arguments.get(1), linesHad))));
        } else if (verb.equals(Hold.ACCEPT)) {
            return askControl(control -> control.acceptLoss(caller));
        } else if (verb.equals(Relocation.MOVE)) {
            Address from = Address.parse(arguments.getFirst());
            Address to = Address.parse(arguments.get(1));
            return askControl(control -> control.move(given(caller, arguments), from, to));
        } else if (verb.equals(Upgrade.FINALIZE)) {
            return askControl(control -> control.finishUpgrade(caller, List.copyOf(commands.values())));
        } else if (verb.equals(ClockReader.VERB)) {
            return Optional.of(System.currentTimeMillis());
        } else if (verb.equals(StripeRoom.VERB)) {
            var _ = pins.sweep();
            return Optional.of(dir.toFile().getUsableSpace());
        } else if (verb.equals(Leaders.EPOCHS)) {
            return askControl(Control::epochs);
        } else if (verb.equals(Leaders.BEGIN_EPOCH)) {
            synchronized (epochs) {
                return askControl(control -> control.beginEpoch(Long.parseLong(arguments.getFirst())));
            }
        } else if (verb.equals(Leaders.CITED)) {
            return askControl(Control::cited);
        } else if (verb.equals(Leaders.LOST)) {
            Set<Key> content = Set.of(JSON.readValue(arguments.getFirst(), Key[].class));
            return askControl(control -> control.lost(content));
        } else if (verb.equals(BackupReport.VERB)) {
            BackupReport report = JSON.readValue(arguments.getFirst(), BackupReport.class);
            Optional<Boolean> had = askControl(control -> control.heardOfBackups(report));
            return Optional.of(new BackupReport.Answer(stripes.get(), had.isPresent(), had.orElse(false)));
        } else if (verb.equals(Leaders.TICKETS_GIVEN)) {
            return askControl(Control::noteFirstTickets);
        } else if (verb.equals(Growth.IN_USE)) {
            return askControl(control -> control.useStripes(1));
        } else if (verb.equals(Request.VERB)) {
            return pins.answer(JSON.readValue(arguments.getFirst(), Request.class));
        } else if (verb.equals(Growth.FETCH)) {
            return growth.fetch(JSON.readValue(arguments.getFirst(), Growth.Fetch.class));
        }
        int number = Integer.parseInt(arguments.getFirst());
        // A forgetting that began before the cluster gained stripes would keep content in the wrong shards.
        if (Integer.parseInt(arguments.get(1)) != stripes.get().shards()) {
            throw new IOException("it counts " + stripes.get().shards() + " shards, not " + arguments.get(1));
        } else if (verb.equals(Growth.PROGRESS)) {
            return growth.progress(number);
        }
        ShardReplica shard = shards.get(number);
        ShardOrder<?> order = (ShardOrder<?>) JSON.readValue(arguments.getLast(), typeOf(verb));
        if (shard == null
                || !(order instanceof ShardOrder.ForMending
                        ? growth.isInUse() && shard.copy().isPresent()
                        : shard.isServing())) {
            return Optional.empty();
        }
        if (order instanceof ShardOrder.Look) {
            return Optional.of(shard.carryOut(order));
        }
        steps.lock();
        try {
            return Optional.of(carryOut(number, shard, order));
        } finally {
            steps.unlock();
        }
    }

    private Object carryOut(int number, ShardReplica shard, ShardOrder<?> order) throws IOException {
        if (order instanceof ShardOrder.ForLeaves || order.answerType() == ShardOrder.Step.class) {
            shard.limitRoom(StripeRoom.of(stripes.get().membersOf(number), credentials));
        }
        Object answer = shard.carryOut(order);
        if (answer instanceof ShardOrder.Step step) {
            LOG.info(
                    "Shard {} forgot {} results and {} bytes of content",
                    number,
                    step.results(),
                    step.freedContentBytes());
        }
        return answer;
    }

    private static Given given(Caller caller, List<String> arguments) {
        return new Given(caller, arguments.get(arguments.size() - 2), arguments.getLast());
    }

    private Optional<CensusResult> census(long number, int offset) {
        if (offset == 0 && number != censusNumber) {
            Optional<CensusResult> result = askControl(control -> control.takeCensus(number));
            if (result.isEmpty() || result.get().obstacle() != null) {
                return result;
            }
            censusNumber = number;
            names = result.get().names();
        } else if (number != censusNumber) {
            return Optional.of(CensusResult.failed("the control leader has changed"));
        }
        List<Key> page = names.subList(offset, Math.min(names.size(), offset + NAMES_PER_PAGE));
        if (page.isEmpty()) {
            censusNumber = 0;
            names = List.of();
        }
        return Optional.of(new CensusResult(page, null));
    }

    private <T> Optional<T> askControl(Function<Control, Optional<CompletableFuture<T>>> request) {
        return Optional.ofNullable(member).flatMap(local -> local.await(request));
    }

    private static Class<?> typeOf(String verb) throws IOException {
        for (Class<?> type : ShardOrder.class.getDeclaredClasses()) {
            if (type.getSimpleName().equals(verb) && ShardOrder.class.isAssignableFrom(type)) {
                return type;
            }
        }
        throw new IOException("there is no such order");
    }

    @Override
    public void opened(Link link) {
        Hello hello = link.hello();
        if (hello.build().level() < Level.newest()) {
            String command = "a command of " + hello.name() + ", such as `backup --every`";
            commands.put(
                    link,
                    new Status.Node(
                            Hello.Role.COORDINATOR,
                            command,
                            hello.build().name(),
                            hello.build().level(),
                            hello.jdk(),
                            ""));
        }
    }

    @Override
    public void closed(Link link, String reason) {
        commands.remove(link);
    }

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
