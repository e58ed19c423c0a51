package dev.knotwork.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.Credentials;
import dev.knotwork.net.LoadGauge.Load;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.LeadSharing;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.driver.LogSizes;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Packing;
import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Real coordinators in this JVM, with tiny logs, and a record of what the first group has acknowledged. */
final class Coordinators implements AutoCloseable {
    static final int SEGMENT_BYTES = 16 * 1024;
    static final int CHECKPOINT_BYTES = 32 * 1024;
    static final int KEPT_BYTES = 64 * 1024;

    /** So many entries that the log no longer has the ones before them. */
    static final int PAST_THE_LOG = 200;

    /** A disk counts as full while the first group's state has a file of this name. */
    static final String BALLAST = "ballast";

    static final String FORMATS = "ledger 1";

    final List<Address> addresses = new ArrayList<>();
    final Map<Integer, Address> listenInstead = new ConcurrentHashMap<>();
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    final List<Long> acknowledged = new CopyOnWriteArrayList<>();
    final List<Integer> outOfReach = new CopyOnWriteArrayList<>();
    final List<Integer> setAside = new CopyOnWriteArrayList<>();
    final List<Integer> shunningFirst = new CopyOnWriteArrayList<>();
    final Map<Integer, CompletableFuture<?>> stalledLogs = new ConcurrentHashMap<>();
    final Map<Integer, Load> loads = new ConcurrentHashMap<>();
    Credentials credentials;

    /** How many groups the coordinators have that start from now on. */
    int groups;

    /** If it is not 0, the first group has witnesses, which copy the state once they hold so much. */
    long witnessBytes;

    /** See {@link Ledger#disk}. It is for the ledgers of the first group that open from now on. */
    volatile CompletableFuture<?> nextDisk = CompletableFuture.completedFuture(null);

    long holderBytes = KEPT_BYTES;

    GroupType.Checks checks = Ledger::checks;

    private final Path root;
    private final Map<Integer, Replication> nodes = new ConcurrentHashMap<>();
    private final Map<Integer, Ledger> ledgers = new ConcurrentHashMap<>();
    private final AtomicLong numbers = new AtomicLong();

    Coordinators(Path root, int count, int groups) {
        this.root = root;
        this.groups = groups;
        credentials = Credentials.create(root.resolve("credentials"));
        IntStream.range(0, count).forEach(seat -> addresses.add(freshAddress()));
    }

    /** Started, with a leader, and with a few entries on every member. */
    static Coordinators running(Path root, int count) throws IOException {
        Coordinators cluster = new Coordinators(root, count, 1);
        cluster.start(IntStream.range(0, count).toArray());
        cluster.append(5);
        cluster.awaitAgreement();
        return cluster;
    }

    /** Loopback has addresses to spare, so no other test can take one while its coordinator is down. */
    static Address freshAddress() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return new Address(
                "127." + random.nextInt(1, 255) + "." + random.nextInt(256) + "." + random.nextInt(1, 255), 9400);
    }

    static ConditionFactory await() {
        return Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(20))
                .pollInSameThread()
                .dontCatchUncaughtExceptions();
    }

    void start(int... seats) throws IOException {
        for (int seat : seats) {
            SequencedMap<String, GroupType> factories = new LinkedHashMap<>();
            Replica.Factory first = (dir, group) -> {
                if (Files.exists(dir.resolve(BALLAST))) {
                    throw new IOException("No space left on device");
                }
                Ledger ledger = new Ledger(dir, group);
                ledger.disk = nextDisk;
                ledgers.put(seat, ledger);
                return ledger;
            };
            factories.put(
                    "g0",
                    new GroupType(
                            witnessBytes == 0 ? first : Replica.Factory.onMajority(first),
                            checks,
                            () -> !outOfReach.contains(seat),
                            () -> setAside.contains(seat),
                            peer -> shunningFirst.contains(seat) && peer.equals(addresses.getFirst()),
                            false,
                            Packing.NONE,
                            new LeadSharing(() -> loads.getOrDefault(seat, Load.IDLE))));
            IntStream.range(1, groups)
                    .forEach(group ->
                            factories.put("g" + group, new GroupType(Ledger::new, Ledger::checks, () -> true)));
            LogSizes settings = new LogSizes(
                    SEGMENT_BYTES,
                    CHECKPOINT_BYTES,
                    KEPT_BYTES,
                    holderBytes,
                    witnessBytes,
                    1000,
                    channel -> {
                        Optional.ofNullable(stalledLogs.get(seat)).ifPresent(CompletableFuture::join);
                        LogFiles.Sync.DISK.force(channel);
                    },
                    marks(seat),
                    (t, e) -> fatal.add(e));
            Address address = addresses.get(seat);
            Address listen = listenInstead.getOrDefault(seat, address);
            nodes.put(
                    seat,
                    new Replication(
                            listen,
                            Membership.of(addresses, address),
                            dir(seat),
                            credentials,
                            factories,
                            FORMATS,
                            settings));
        }
    }

    void stop(int... seats) throws IOException {
        for (int seat : seats) {
            nodes.remove(seat).close();
            ledgers.remove(seat);
        }
    }

    /** Stops with no last checkpoint. */
    void crash(int... seats) throws IOException {
        for (int seat : seats) {
            Optional.ofNullable(ledgers.get(seat)).ifPresent(ledger -> ledger.crashed = true);
            stop(seat);
        }
    }

    Path dir(int seat) {
        return root.resolve("coordinator" + seat);
    }

    Path marks(int seat) {
        return root.resolve("marks" + seat);
    }

    /** The first group's log files, oldest first. */
    List<Path> segments(int seat) throws IOException {
        try (Stream<Path> files = Files.list(dir(seat).resolve("g0/entries"))) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .sorted(Comparator.comparingLong(
                            file -> Long.parseLong(file.getFileName().toString().replaceAll("\\D*(\\d+).*", "$1"))))
                    .toList();
        }
    }

    /** Replaces a folder with a copy of another, as {@code cp -a} would make it. */
    static void copy(Path from, Path to) throws IOException {
        Disk.deleteTree(to);
        for (Path file : Disk.tree(from)) {
            Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    /** Has a member's next apply fail, and waits until it runs again. */
    void failOneApply(int seat, IOException fault) {
        Ledger before = ledger(seat);
        before.failNextApply.set(fault);
        append(1);
        await().until(() -> ledger(seat) != before);
        awaitAgreement();
    }

    boolean isWitness(int seat) throws IOException {
        return Boolean.parseBoolean(
                Disk.readFields(dir(seat).resolve("g0/member")).getProperty("witness"));
    }

    Ledger ledger(int seat) {
        return ledgers.get(seat);
    }

    GroupStatus status(int seat, int group) {
        return nodes.get(seat).group("g" + group).status();
    }

    Optional<Ledger> leader() {
        return ledgers.values().stream().filter(ledger -> ledger.leading).findAny();
    }

    /** Appends until so many more entries are acknowledged. */
    void append(int count) {
        int target = acknowledged.size() + count;
        await().pollInterval(Duration.ofMillis(1)).until(() -> {
            tryAppend(Math.min(8, target - acknowledged.size()));
            return acknowledged.size() >= target;
        });
    }

    /** Has several entries under way at once, if there is a leader, and notes those that are acknowledged. */
    void tryAppend(int count) {
        Map<Long, CompletableFuture<?>> pending = new LinkedHashMap<>();
        leader().ifPresent(leader -> {
            for (int i = 0; i < count; i++) {
                long number = numbers.incrementAndGet();
                pending.put(number, leader.group.append(Ledger.entry(number)));
            }
        });
        pending.forEach((number, done) -> {
            if (done.handle((result, error) -> error == null).join()) {
                acknowledged.add(number);
            }
        });
    }

    /** Every running member has caught up and holds the same entries: all that were acknowledged, in order, once. */
    void awaitAgreement() {
        await().untilAsserted(() -> {
            assertThat(leader()).isPresent();
            List<Long> led = leader().map(Ledger::numbers).orElse(List.of());
            assertThat(new HashSet<>(led).containsAll(acknowledged))
                    .as("the leader has every acknowledged entry")
                    .isTrue();
            assertThat(led).isSorted().doesNotHaveDuplicates();
            for (int seat : nodes.keySet()) {
                assertThat(status(seat, 0).catchingUp())
                        .as("%d is catching up", seat)
                        .isFalse();
                assertThat(isWitness(seat) || ledger(seat).numbers().equals(led))
                        .as("%d agrees", seat)
                        .isTrue();
            }
        });
    }

    /** Watches for longer than a member waits for absent peers, and then an election would take. */
    void assertNoLeaderAppears() {
        await().during(Duration.ofMillis(3L * Timing.ELECTION_MAX_MILLIS))
                .failFast(() -> leader().isPresent())
                .until(() -> leader().isEmpty());
    }

    @Override
    public void close() throws IOException {
        stop(nodes.keySet().stream().mapToInt(seat -> seat).toArray());
        assertThat(fatal).isEmpty();
    }
}
