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
import dev.knotwork.faults.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Keeps a cluster busy until it is closed, with a spell of overload now and then. */
public final class Load implements AutoCloseable {
    private static final int CLIENTS = 3;
    private static final int CALLERS_PER_CLIENT = 6;
    private static final int PROBES = 4;
    private static final int FLOODERS = 1024;

    /** The overload goes on until this many calls have been refused, or for this long. */
    private static final int FLOOD_REFUSALS = 10_000;

    private static final Duration FLOOD = Duration.ofSeconds(20);
    private static final Duration BETWEEN_FLOODS = Duration.ofSeconds(30);

    /** How long accepted calls may take after the load ends, before they count as never finished. */
    private static final Duration DRAIN = Duration.ofSeconds(90);

    private static final List<Kind> MIX =
            List.of(Kind.PARENT, Kind.PARENT, Kind.PARENT, Kind.PARENT, Kind.DRAW, Kind.DRAW, Kind.THROW, Kind.TREE);
    private static final List<Kind> LARGE = List.of(Kind.BLOB, Kind.REF, Kind.INPUT);

    private final Target target;
    private final Recorder recorder;
    private final World world;
    private final List<Client> clients = new ArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final AtomicLong steps = new AtomicLong();
    private final AtomicLong holds = new AtomicLong();
    private final AtomicLong singles = new AtomicLong();

    private Load(Target target, Path dir) {
        this.target = target;
        this.recorder = new Recorder(dir);
        this.world =
                new World(new SecureRandom().nextLong(), dir.toAbsolutePath().toString());
    }

    /** @param seed decides which calls each caller makes */
    public static Load start(Target target, Path dir, long seed) throws IOException {
        if (Files.isDirectory(dir) && !History.read(dir).of(BEGAN).isEmpty()) {
            throw new KnotworkException(dir + " already holds a record. Name a new folder.");
        }
        Load load = new Load(target, dir);
        load.begin(new SplittableRandom(seed));
        return load;
    }

    private void begin(SplittableRandom seeds) throws IOException {
        for (int i = 0; i < CLIENTS + 2; i++) {
            clients.add(new Client(target, world, recorder));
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
        for (int i = 0; i < PROBES; i++) {
            Kind kind = i % 2 == 0 ? Kind.HOLD : Kind.RELAY;
            repeat(Duration.ofMillis(10), () -> call(clients.get(CLIENTS), new Call(kind, holds.incrementAndGet())));
        }
        repeat(Duration.ofSeconds(3), this::submitAndLeave);
        repeat(BETWEEN_FLOODS, () -> flood(clients.getLast()));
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

    private void submitAndLeave() {
        try (Client client = new Client(target, world, recorder)) {
            for (int i = 0; i < 4; i++) {
                client.send(new Call(Kind.FLOOD, singles.incrementAndGet())).ifPresent(Client.Request::abandon);
            }
        } catch (KnotworkException e) {
            recorder.note(TOLD, e.toString());
        }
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
        try (ExecutorService flooders = Executors.newVirtualThreadPerTaskExecutor()) {
            flooders.invokeAll(
                    IntStream.range(0, FLOODERS).mapToObj(_ -> flooder).toList());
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

    private interface Step {
        void take() throws InterruptedException;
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
