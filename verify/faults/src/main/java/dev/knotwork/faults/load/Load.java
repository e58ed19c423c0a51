package dev.knotwork.faults.load;

import static dev.knotwork.faults.record.Event.Type.BEGAN;
import static dev.knotwork.faults.record.Event.Type.TOLD;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.record.Recorder;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Call.Kind;
import dev.knotwork.faults.workload.Functions;
import dev.knotwork.faults.workload.Quarry;
import dev.knotwork.faults.workload.World;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Keeps a cluster busy until it is closed, with a spell of overload now and then. */
public final class Load implements AutoCloseable {
    private static final int CLIENTS = 3;
    private static final int CALLERS_PER_CLIENT = 6;
    private static final int PROBES = 4;
    private static final int SLOTS_PER_PROBE = 8;
    private static final int SLOTS_PER_DEEP_TREE = 100;
    private static final int SHARERS = 2;
    private static final int STREAM = 64;
    private static final int QUERIES = 6;
    private static final int FLOODERS = 1024;
    private static final int FLOODERS_PER_SLOT = 8;

    /** The overload goes on until this many calls have been refused, or for this long. */
    private static final int FLOOD_REFUSALS = 10_000;

    private static final Duration FLOOD = Duration.ofSeconds(20);
    private static final Duration BETWEEN_FLOODS = Duration.ofSeconds(30);

    /** A larger fleet accepts more of each flood, so floods are rarer there, or the record would grow too fast. */
    private static final Duration BETWEEN_FLOODS_PER_SLOT = Duration.ofMillis(150);

    private static final Duration BETWEEN_HUGE = Duration.ofMillis(400);
    private static final int HUGE_UNDER_WAY = 16;

    private static final Duration BETWEEN_TOKENS = Duration.ofMillis(20);
    private static final Duration UNREAD = Duration.ofSeconds(20);
    private static final Duration BAD_MOMENT = Duration.ofSeconds(1);

    /** How long accepted calls may take after the load ends, before they count as never finished. */
    private static final Duration DRAIN = Duration.ofSeconds(90);

    private static final List<Kind> MIX =
            List.of(Kind.PARENT, Kind.PARENT, Kind.PARENT, Kind.PARENT, Kind.DRAW, Kind.DRAW, Kind.THROW, Kind.TREE);
    static final List<Kind> LARGE = List.of(Kind.BLOB, Kind.REF, Kind.ECHO, Kind.INPUT);

    private final Target target;
    private final Recorder recorder;
    private final World world;
    private final List<Client> clients = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final AtomicLong steps = new AtomicLong();
    private final AtomicLong holds = new AtomicLong();
    private final AtomicLong singles = new AtomicLong();
    private boolean hasTokens;

    private Load(Target target, Path dir, int slots) {
        this.target = target;
        this.recorder = new Recorder(dir);
        this.world = new World(
                new SecureRandom().nextLong(), slots, dir.toAbsolutePath().toString());
    }

    /** @param seed decides which calls each caller makes */
    public static Load start(Target target, Path dir, long seed) throws IOException {
        if (Files.isDirectory(dir) && !History.read(dir).of(BEGAN).isEmpty()) {
            throw new KnotworkException(dir + " already holds a record. Name a new folder.");
        }
        int slots = target.status().workers().stream()
                .mapToInt(Status.Worker::slots)
                .sum();
        Load load = new Load(target, dir, slots);
        load.begin(new SplittableRandom(seed));
        return load;
    }

    private void begin(SplittableRandom seeds) throws IOException {
        for (int i = 0; i < CLIENTS + 2; i++) {
            addClient();
        }
        // Workers load the code before anything is timed.
        try (Cluster cluster = target.connect(_ -> {})) {
            warmUp(cluster, world, target.status().workers().size());
        }
        clients.parallelStream().forEach(Client::shipCode);
        recorder.note(BEGAN, world.text());
        for (int i = 0; i < CLIENTS * CALLERS_PER_CLIENT; i++) {
            Client client = clients.get(i % CLIENTS);
            SplittableRandom random = seeds.split();
            repeat(Duration.ofMillis(10), () -> call(client, next(random)));
        }
        for (int i = 0; i < Math.max(PROBES, world.slots() / SLOTS_PER_PROBE); i++) {
            Kind kind = i % 2 == 0 ? Kind.HOLD : Kind.RELAY;
            repeat(Duration.ofMillis(10), () -> call(clients.get(CLIENTS), new Call(kind, holds.incrementAndGet())));
        }
        repeat(Duration.ofSeconds(3), this::submitAndLeave);
        SplittableRandom random = seeds.split();
        repeat(Duration.ofSeconds(1), () -> cancelBesideAnother(random));
        repeat(Duration.ofSeconds(1), this::failForAMoment);
        repeat(Duration.ofSeconds(1), this::enterCycle);
        repeat(Duration.ofSeconds(1), this::stream);
        Client analyst = clients.get(2);
        AtomicLong books = new AtomicLong();
        repeat(Duration.ofSeconds(2), () -> call(analyst, new Call(Kind.BOOK, books.incrementAndGet())));
        repeat(Duration.ofSeconds(2), () -> query(analyst));
        Duration perSlot = BETWEEN_FLOODS_PER_SLOT.multipliedBy(world.slots());
        Client flooder = clients.getLast();
        repeat(Collections.max(List.of(BETWEEN_FLOODS, perSlot)), () -> flood(flooder));
    }

    /**
     * Adds what fails only at scale: deep trees that fill every slot from now on, and two crowds of callers.
     *
     * @return how long the crowds take
     */
    public Duration addScale() {
        addDeepTrees(() -> false);
        once(new Crowds(target, addClient())::gather);
        return Crowds.TIME;
    }

    /** Adds short calls that draw. They are no first answers, so no {@code forget} may cut through the load. */
    public void addTokens() {
        hasTokens = true;
        AtomicLong requests = new AtomicLong();
        for (int i = 0; i < CLIENTS; i++) {
            Client client = clients.get(i);
            // Every second block is asked for twice at about the same time.
            repeat(BETWEEN_TOKENS, () -> call(client, new Call(Kind.TOKENS, 2 * requests.incrementAndGet() / 3)));
        }
    }

    /** Adds calls whose new content every worker reads, about 5 MB of it a second. */
    public void addSharedContent() {
        Client client = addClient();
        for (int i = 0; i < SHARERS; i++) {
            repeat(Duration.ofMillis(500), () -> call(client, new Call(Kind.SHARE, singles.incrementAndGet())));
        }
    }

    /** Adds three users: one with long ranges and plain loops, one who submits runs, and one who is slow to read. */
    public void addUsers(Target analyst, Target night, Target dawdler) throws IOException {
        Client busy = addClient(analyst);
        AtomicLong loops = new AtomicLong();
        repeat(Duration.ofSeconds(10), () -> busy.range(singles.incrementAndGet()));
        repeat(Duration.ofSeconds(1), () -> call(busy, new Call(Kind.LOOP, loops.incrementAndGet())));

        Submitter submitter = new Submitter(night, world, recorder);
        repeat(Duration.ofSeconds(5), () -> submitter.submitAndFetch(loops.incrementAndGet()));

        Client slow = addClient(dawdler);
        repeat(Duration.ofSeconds(1), () -> {
            Optional<Client.Request> request = slow.send(new Call(Kind.LATE, singles.incrementAndGet()));
            if (request.isPresent()) {
                Thread.sleep(UNREAD);
                request.get().await();
            }
        });
    }

    /** Asks for a call that runs until it is released, through a crowd of callers. Deep trees fill every slot meanwhile. */
    public Quarry startQuarry() throws IOException {
        Quarry quarry = Quarry.create(world, Kind.QUARRY);
        addDeepTrees(quarry::isReleased);
        return start(quarry);
    }

    /** Asks for a call that runs until it is released, with no crowd. */
    public Quarry startBelated() throws IOException {
        return start(Quarry.create(world, hasTokens ? Kind.BELATED_TOKEN : Kind.BELATED));
    }

    private Quarry start(Quarry quarry) {
        Client client = addClient();
        once(() -> client.insist(quarry.call()).await());
        return quarry;
    }

    /** Makes a call that halts its JVM, and waits for its error. One that takes too long is left for the check to name. */
    public void callHalting() throws InterruptedException {
        Client client = addClient();
        CountDownLatch ended = new CountDownLatch(1);
        once(() -> {
            client.insist(new Call(Kind.HALT, singles.incrementAndGet())).await();
            ended.countDown();
        });
        ended.await(DRAIN.toSeconds(), TimeUnit.SECONDS);
    }

    private void addDeepTrees(BooleanSupplier enough) {
        Client client = addClient();
        for (int i = 0; i <= world.slots() / SLOTS_PER_DEEP_TREE; i++) {
            repeat(Duration.ofMillis(200), () -> {
                if (!enough.getAsBoolean()) {
                    call(client, new Call(Kind.DEEP, 2 * singles.incrementAndGet()));
                }
            });
        }
    }

    private Client addClient() {
        return addClient(target);
    }

    private Client addClient(Target user) {
        Client client = new Client(user, world, recorder);
        clients.add(client);
        return client;
    }

    private static void warmUp(Cluster cluster, World world, int workers) {
        cluster.map(IntStream.range(0, 100 * workers).boxed().toList(), id -> {
            return Functions.outcome(world, new Call(Kind.TREE, id));
        });
    }

    /** Callers ask for about the same ids at the same time, and sometimes for old ones. */
    private Call next(SplittableRandom random) {
        long now = steps.incrementAndGet() / 4;
        long id = random.nextInt(8) == 0 ? random.nextLong(now + 1) : now;
        if (random.nextInt(64) == 0) {
            return new Call(LARGE.get(random.nextInt(LARGE.size())), id / Call.IDS_PER_LARGE_VALUE);
        }
        Kind kind = MIX.get(random.nextInt(MIX.size()));
        return new Call(kind, kind == Kind.DRAW ? 4 * id + random.nextInt(8) : kind == Kind.THROW ? id / 2 : id);
    }

    private static void call(Client client, Call call) throws InterruptedException {
        Optional<Client.Request> request = client.send(call);
        if (request.isPresent()) {
            request.get().await();
        }
    }

    /** Others have had the first half of its calls, and are about to ask for the rest. */
    private void stream() {
        long next = steps.get();
        clients.get(1).stream(LongStream.range(Math.max(0, next - STREAM / 2), next + STREAM / 2)
                .mapToObj(id -> new Call(Kind.DRAW, id))
                .toList());
    }

    /** More than may run at once, and a permit that is lost with its worker would leave the rest waiting. */
    private void query(Client client) {
        long last = singles.addAndGet(QUERIES);
        client.stream(LongStream.range(last - QUERIES, last)
                .mapToObj(id -> new Call(Kind.QUERY, id))
                .toList());
    }

    private void submitAndLeave() {
        try (Client client = new Client(target, world, recorder)) {
            for (int i = 0; i < 4; i++) {
                client.send(new Call(Kind.FLOOD, singles.incrementAndGet())).ifPresent(Client.Request::abandon);
            }
        } catch (KnotworkException e) {
            recorder.note(TOLD, e.toString());
        }
    }

    /** The cancelled run is the first to ask, so the other has joined a call that runs for it. */
    private void cancelBesideAnother(SplittableRandom random) throws InterruptedException {
        long id = holds.incrementAndGet();
        Optional<Client.Request> other = Optional.empty();
        try (Client client = new Client(target, world, recorder)) {
            Optional<Client.Request> doomed = client.send(new Call(Kind.RELAY, id));
            Thread.sleep(random.nextInt(100));
            other = clients.get(CLIENTS).send(new Call(random.nextBoolean() ? Kind.RELAY : Kind.HOLD, id));
            Thread.sleep(random.nextInt(200));
            doomed.ifPresent(Client.Request::cancel);
        } catch (KnotworkException e) {
            recorder.note(TOLD, e.toString());
        }
        if (other.isPresent()) {
            other.get().await();
        }
    }

    /** The re-read asks again once the moment has passed, and must get values. */
    private void failForAMoment() throws InterruptedException {
        long until = System.currentTimeMillis() + BAD_MOMENT.toMillis();
        callTogether(List.of(new Call(Kind.GUARD, until), new Call(Kind.FLAKY, until)));
        Thread.sleep(Math.max(0, until - System.currentTimeMillis()));
    }

    private void enterCycle() throws InterruptedException {
        long ring = Call.RING * singles.incrementAndGet();
        callTogether(List.of(new Call(Kind.CYCLE, ring), new Call(Kind.CYCLE, ring + 1)));
    }

    /** Each has a client and a thread of its own, so that a wait for one is not recorded as a wait for another. */
    private void callTogether(List<Call> calls) throws InterruptedException {
        List<Callable<Boolean>> callers = IntStream.range(0, calls.size())
                .<Callable<Boolean>>mapToObj(i -> () -> {
                    call(clients.get(i), calls.get(i));
                    return true;
                })
                .toList();
        runTogether(callers);
    }

    /** Submits as fast as calls are accepted or refused, without waiting for their answers. */
    private void flood(Client client) throws InterruptedException {
        Instant end = Instant.now().plus(FLOOD);
        AtomicLong refusals = new AtomicLong();
        Callable<Boolean> flooder = () -> {
            List<Client.Request> accepted = new ArrayList<>();
            while (refusals.get() < FLOOD_REFUSALS && Instant.now().isBefore(end)) {
                Optional<Client.Request> request = client.send(new Call(Kind.FLOOD, singles.incrementAndGet()));
                request.ifPresentOrElse(accepted::add, refusals::incrementAndGet);
                Thread.sleep(200);
            }
            for (Client.Request request : accepted) {
                request.await();
            }
            return true;
        };
        runTogether(Collections.nCopies(Math.max(FLOODERS, FLOODERS_PER_SLOT * world.slots()), flooder));
    }

    private static void runTogether(List<Callable<Boolean>> tasks) throws InterruptedException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            executor.invokeAll(tasks);
        }
    }

    /** Saves this many bytes of results that nobody checks, so that the coordinators trim their logs. */
    public void saveBallast(long bytes) {
        List<Long> seeds = new SecureRandom()
                .longs(bytes / Functions.BALLAST_BYTES)
                .boxed()
                .toList();
        try (Cluster cluster = target.connect(_ -> {})) {
            for (int from = 0; from < seeds.size(); from += 4) {
                cluster.map(seeds.subList(from, Math.min(from + 4, seeds.size())), it -> Functions.ballast(it).length);
            }
        }
    }

    /** Asks for up to 10 MB of new results a second until it is interrupted, so that logs roll and checkpoints come. */
    public void writeHeavily() throws InterruptedException {
        Semaphore underWay = new Semaphore(HUGE_UNDER_WAY);
        while (true) {
            underWay.acquire();
            once(() -> {
                call(clients.getFirst(), new Call(Kind.HUGE, singles.incrementAndGet()));
                underWay.release();
            });
            Thread.sleep(BETWEEN_HUGE);
        }
    }

    /** Saves results that no load asks for, small and large, for {@code forget} to free. Later ones name some of their content. */
    public static void saveUnwanted(Target target) {
        try (Cluster cluster = target.connect(_ -> {})) {
            warmUp(cluster, new World(new SecureRandom().nextLong(), 0, ""), 50);
            cluster.map(IntStream.range(0, Call.ECHOES).boxed().toList(), it -> Functions.echo(it));
            cluster.map(new SecureRandom().longs(8).boxed().toList(), it -> Functions.ballast(it).length);
        }
    }

    private interface Step {
        void take() throws InterruptedException;
    }

    private void once(Step step) {
        repeat(Duration.ofDays(1), step);
    }

    private void repeat(Duration pause, Step step) {
        threads.execute(() -> {
            try {
                do {
                    step.take();
                } while (!stopped.await(pause.toMillis(), TimeUnit.MILLISECONDS));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Makes no more calls, and waits for those that were accepted. */
    @Override
    public void close() throws IOException {
        Instant end = Instant.now().plus(DRAIN);
        stopped.countDown();
        threads.shutdown();
        try {
            if (threads.awaitTermination(DRAIN.toSeconds(), TimeUnit.SECONDS)) {
                while (hasUnfinishedCalls() && Instant.now().isBefore(end)) {
                    Thread.sleep(200);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            threads.shutdownNow();
            clients.forEach(Client::close);
        }
    }

    private boolean hasUnfinishedCalls() throws IOException {
        return target.status().runs().stream()
                .anyMatch(run -> run.name().equals(Target.RUN) && run.finished() < run.accepted());
    }
}
