package dev.knotwork.web;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Profile;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.RunSummary.Totals;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Status.State;
import dev.knotwork.protocol.TimedCall;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A large cluster in the middle of its night, which a test may change as it goes. */
final class MadeUpCluster implements ClusterQuestions {
    static final long GB = 1_000_000_000;
    static final long STARTED = 1_799_000_000_000L;
    static final String NIGHTLY = "5f1c09aa7be24d10";
    static final String SMALL = "c47d2210e9b3aa05";

    final AtomicInteger asked = new AtomicInteger();
    final List<Status.Coordinator> coordinators = new CopyOnWriteArrayList<>();
    final List<String> leaders = new CopyOnWriteArrayList<>();
    final List<String> workers = new CopyOnWriteArrayList<>();

    final List<Status.LostWorker> lost = new CopyOnWriteArrayList<>();
    final List<Status.Sick> sick = new CopyOnWriteArrayList<>();

    /** Goes wherever a user chooses the text. */
    volatile String usersText = "";

    volatile String outage = "";

    private final long started = System.nanoTime();

    volatile Status.@Nullable LongestCall longestCall;

    int strandedHubs;
    int level = 1;
    List<String> standstills = List.of();
    final List<Status.Node> nodes = new CopyOnWriteArrayList<>();
    Status.Calls calls =
            new Status.Calls(100, 3, 2, 7, List.of(0L, 90L, 0L, 0L, 0L, 0L, 9L, 0L, 0L, 0L, 0L, 0L, 1L), 2500.5);
    List<String> lostHubs = List.of();

    MadeUpCluster(int size) {
        for (int n = 1; n <= 5; n++) {
            coordinators.add(coordinator(n, true, false, (1300 - 17 * n) * GB));
            leaders.add("coordinator-" + n);
            nodes.add(node(n, 1, ""));
        }
        IntStream.rangeClosed(1, size).forEach(n -> workers.add("grid-" + n));
    }

    /** Puts the coordinators in three zones, as 2, 2 and 1. */
    void spread() {
        IntStream.rangeClosed(1, 5).forEach(n -> nodes.set(n - 1, node(n, 1, "zone-" + n % 3)));
    }

    static Status.Node node(int n, int level, String zone) {
        return new Status.Node(Hello.Role.COORDINATOR, "coordinator-" + n, "0." + level, level, "Temurin 25", zone);
    }

    static Status.Coordinator coordinator(int n, boolean up, boolean catchingUp, long free) {
        return new Status.Coordinator(
                "coordinator-" + n, "10.2.0." + n + ":7400", up, catchingUp, free, up ? 2000 * GB : 0, List.of());
    }

    @Override
    public Status status() {
        asked.incrementAndGet();
        List<Status.Run> open = runs().subList(2, 6);
        double seconds = 3700 + (System.nanoTime() - started) / 1e9;
        Random random = new Random(1);
        List<Status.Worker> fleet = new ArrayList<>();
        for (String name : workers) {
            double load = random.nextInt(25) == 0 ? random.nextDouble() : 1 - Math.abs(random.nextGaussian()) * 0.06;
            fleet.add(new Status.Worker(
                    name,
                    "hub-" + (1 + fleet.size() % 10),
                    1,
                    load,
                    (long) (seconds * load * 1e9),
                    (long) (seconds * load * 660),
                    200 + random.nextInt(900),
                    GB / 2 + random.nextLong(GB),
                    0.01,
                    fleet.isEmpty() ? longestCall : null,
                    0));
        }
        List<Status.HotKey> hot = IntStream.rangeClosed(1, 20)
                .mapToObj(n -> new Status.HotKey(key(random), 20_000 / n, 10))
                .toList();
        return new Status(
                "coordinator-2",
                1,
                List.copyOf(coordinators),
                IntStream.range(0, 5)
                        .mapToObj(n -> new Status.Shard(n, leaders.get(n), (long) (seconds * 99_000), 9 * GB, 31_000))
                        .toList(),
                IntStream.rangeClosed(1, 10)
                        .mapToObj(n -> new Status.Hub(
                                "hub-" + n, "", true, n <= strandedHubs, 80, 1, (long) (seconds * 160_000), (long)
                                        (seconds * 70_000)))
                        .toList(),
                fleet,
                List.copyOf(lost),
                lostHubs,
                List.copyOf(sick),
                open,
                2_000_000,
                hot,
                List.of(
                        new Status.Stall(
                                NIGHTLY,
                                "Model.value",
                                "Curves.fit" + usersText,
                                hot.get(0).key(),
                                41),
                        new Status.Stall(SMALL, "Model.hedge" + usersText, "Model.greeks", key(random), 3.2)),
                7 * 86_400,
                new Status.DiskForecast("coordinator-4", 4_000_000, 150_000),
                false,
                level,
                List.copyOf(nodes),
                calls,
                standstills);
    }

    @Override
    public UserMessage.Revoked revoked() {
        return new UserMessage.Revoked(List.of(new UserMessage.Revocation("leaver", "")));
    }

    @Override
    public List<Status.Run> runs() {
        if (!outage.isEmpty()) {
            throw new KnotworkException(outage);
        }
        return List.of(
                new Status.Run(
                        "1", "credit.jar --book emea", "mara", State.CANCELLED, 900, 410, 40_000, 5, STARTED, 52, 0),
                new Status.Run(
                        "2", "rates.jar 2027-01-04", "jonas", State.FAILED, 2000, 2000, 2000, 5, STARTED, 14.2, 0),
                new Status.Run(
                        NIGHTLY,
                        "nightly.jar",
                        "batch",
                        State.RUNNING,
                        34_060_000,
                        34_000_000,
                        80_000_000,
                        2 * GB,
                        STARTED,
                        3700,
                        9200),
                new Status.Run("3", "backtest.jar", "ito", State.DETACHED, 52_000, 47_100, 0, 5, STARTED, 611, 70),
                new Status.Run(
                        SMALL,
                        "whatif.jar" + usersText,
                        "priya" + usersText,
                        State.RUNNING,
                        400,
                        88,
                        0,
                        5,
                        STARTED,
                        9,
                        12),
                new Status.Run("4", "root.jar", "ito", State.RUNNING, 1, 0, 0, 31_400, STARTED, 7, 0),
                new Status.Run("5", "steps.jar", "ito", State.CANCELLED, 4, 4, 0, 4, STARTED, 7, 0),
                new Status.Run("6", "steps.jar", "ito", State.ABANDONED, 4, 4, 0, 4, STARTED, 7, 0),
                new Status.Run("7", "night.jar", "ito", State.WAITING, 0, 0, 0, 0, STARTED, 7, 0));
    }

    @Override
    public RunSummary run(String id) {
        Status.Run run = runs().stream()
                .filter(it -> it.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new KnotworkException("The cluster knows no run " + id + "."));
        List<Totals> functions = id.equals(NIGHTLY)
                ? List.of(
                        new Totals("Model.price", 9 * GB, 1_500_000_000, 2_250_000 * GB, 12 * GB),
                        new Totals("Model.value", 300_000_000, 240_000_000, 360_000 * GB, 2 * GB),
                        new Totals("Curves.fit", 2 * GB, 84_000, 90_000 * GB, 7 * GB))
                : List.of(new Totals("Model.hedge" + usersText, 400, 100, GB, 800));
        return new RunSummary(
                run, functions, List.of(), "", profile(functions.getFirst().name(), run.seconds()));
    }

    private Profile profile(String function, double seconds) {
        Key key = new Key(0, 1);
        TimedCall slow = new TimedCall(
                function, "Trade[id=207]" + usersText, key, 6 * GB, 6 * GB, false, 1, TimedCall.Waits.NONE);
        TimedCall book = new TimedCall(
                "Model.book",
                "7",
                new Key(0, 2),
                7 * GB,
                GB / 50,
                false,
                3,
                new TimedCall.Waits(20, 6 * GB, function, key));
        TimedCall first =
                new TimedCall(function, "Trade[id=1]", new Key(0, 3), 7 * GB, 7 * GB, true, 1, TimedCall.Waits.NONE);
        long period = (long) (seconds * GB / 4);
        return new Profile(
                period,
                List.of(300 * period, 790 * period, 600 * period, 20 * period),
                800,
                List.of(book, slow),
                List.of(slow, first));
    }

    private static String key(Random random) {
        return HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
    }
}
