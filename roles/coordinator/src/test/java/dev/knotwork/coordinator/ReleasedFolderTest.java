package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.UpgradeGate.State.CONVERTED;
import static dev.knotwork.coordinator.UpgradeGate.State.IDLE;
import static dev.knotwork.coordinator.UpgradeGate.State.SILENT;
import static dev.knotwork.coordinator.UpgradeGate.State.UNFINISHED;
import static dev.knotwork.coordinator.UpgradeGate.State.UNKNOWN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.net.Credentials;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.ResultStore;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every build must open what each release stored. Never make a fixture again with a later build.
 *
 * <p>Each is the folders of three coordinators with two shards. They served one run, stopped cleanly, served another, and
 * were killed, so the second run is in their logs alone. {@code results.txt} lists the shard, key and CRC32C of all
 * that the release itself read from them after a restart. Keys are checked as bytes, since a release may change how
 * functions are identified.
 */
class ReleasedFolderTest {
    private static final int SHARDS = 2;
    private static final List<String> NAMES = List.of("coordinator-1", "coordinator-2", "coordinator-3");

    @TempDir
    Path root;

    enum Release {
        AT_36BC172("folder-format-1", 131, 0x29a3b06e60d11f60L, 0x1234481037c449a7L),
        AT_CA269C89("folder-format-2", 106, 0xd03e22f3c81d6332L, 0x216e942c39de48d0L),
        AT_17E28782("folder-17e28782", 50, 0xa61f4b4b8c415320L, 0xb4533d5c16f797b0L),
        AT_02897CA5("folder-02897ca5", 70, 0x54e63fad1fd54f6cL, 0xc0a7c3a34b7daa73L),
        AT_C6F78B27("folder-c6f78b27", 59, 0xce512c4608a48f7eL, 0xe9759ee155c549b8L);

        private final String fixture;
        private final int results;
        private final long firstRun;
        private final long secondRun;

        Release(String fixture, int results, long firstRun, long secondRun) {
            this.fixture = fixture;
            this.results = results;
            this.firstRun = firstRun;
            this.secondRun = secondRun;
        }
    }

    private void unpack(String fixture) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("/released/" + fixture + ".zip"))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                if (entry.isDirectory()) {
                    Files.createDirectories(root.resolve(entry.getName()));
                } else {
                    Files.copy(zip, root.resolve(entry.getName()));
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void itOpensWithAllItsResultsAndRuns(Release release) throws IOException {
        unpack(release.fixture);
        for (int start = 0; start < 2; start++) {
            runUntilCaughtUp(1);
            assertAllIsThere(release);
        }
    }

    /** These were stopped while a detached run's calls waited for a worker, or in the third, a submitted run. */
    @ParameterizedTest
    @ValueSource(strings = {"unfinished-format-2", "unfinished-17e28782", "unfinished-02897ca5", "unfinished-c6f78b27"})
    void oneWithUnfinishedCallsIsRefusedAndLeftAsItWas(String fixture) throws IOException {
        unpack(fixture);
        Map<Path, FileTime> before = changeTimes();

        assertThatThrownBy(() -> runUntilCaughtUp(1))
                .hasMessageContainingAll("accepted calls that have not finished", "cancel them");

        assertThat(changeTimes()).isEqualTo(before);
    }

    @Test
    void aMajorityDecidesWhetherCallsAreUnfinished() {
        assertThat(UpgradeGate.mayConvert(List.of(UNFINISHED, IDLE, IDLE))).isTrue();
        assertThat(UpgradeGate.mayConvert(List.of(UNFINISHED, CONVERTED, CONVERTED)))
                .isTrue();
        assertThat(UpgradeGate.mayConvert(List.of(IDLE, CONVERTED, SILENT))).isTrue();
        assertThat(UpgradeGate.mayConvert(List.of(UNFINISHED, CONVERTED, UNKNOWN)))
                .isTrue();
        assertThat(UpgradeGate.mayConvert(List.of(UNFINISHED, CONVERTED, UNFINISHED)))
                .isFalse();
        assertThat(UpgradeGate.mayConvert(List.of(UNFINISHED, CONVERTED, SILENT)))
                .isFalse();
        assertThat(UpgradeGate.mayConvert(List.of(IDLE, UNKNOWN, UNKNOWN))).isTrue();
        assertThat(UpgradeGate.mayConvert(List.of(IDLE, UNKNOWN, SILENT))).isFalse();
        assertThat(UpgradeGate.mayConvert(List.of(IDLE, UNKNOWN, UNFINISHED))).isFalse();
    }

    private Map<Path, FileTime> changeTimes() throws IOException {
        Map<Path, FileTime> times = new TreeMap<>();
        for (String name : NAMES) {
            try (Stream<Path> files = Files.walk(root.resolve(name))) {
                for (Path file : files.toList()) {
                    times.put(file, (FileTime) Files.getAttribute(file, "unix:ctime"));
                }
            }
        }
        return times;
    }

    @Test
    void soItDoesWithATornLogALostTermAndAConversionThatWasCutShort() throws IOException {
        unpack(Release.AT_36BC172.fixture);
        Path tail = find("coordinator-1/shard-0", "log_inprogress_");
        Files.write(tail, Arrays.copyOf(Files.readAllBytes(tail), 100));
        Files.write(find("coordinator-2/shard-1", "raft-meta"), new byte[0]);
        Files.writeString(
                Files.createDirectory(root.resolve("coordinator-3/control/entries"))
                        .resolve("log_9"),
                "half");
        runUntilCaughtUp(1);
        assertAllIsThere(Release.AT_36BC172);
    }

    @ParameterizedTest
    @EnumSource
    void itGainsStripesWithAllItsResults(Release release) throws IOException {
        unpack(release.fixture);
        for (int count = 2; count <= 4; count *= 2) {
            Stripes stripes = runUntilCaughtUp(count);
            for (String line : Files.readAllLines(root.resolve("results.txt"))) {
                String[] row = line.split(" ");
                int shard = keyOf(row).shard(stripes.shards());
                List<Long> checksums = new ArrayList<>();
                for (int place = 0; place < NAMES.size(); place++) {
                    Path folder = root.resolve(Stripes.name(place, stripes.stripeOf(shard)))
                            .resolve("shard-" + stripes.storeOf(shard));
                    try (ResultStore store = ResultStore.open(folder.resolve("state"), 1 << 20)) {
                        checksumOf(store, keyOf(row)).ifPresent(checksums::add);
                    }
                }
                // A follower may have stopped before it applied the last entries.
                assertThat(checksums).containsOnly(Long.parseLong(row[3]));
            }
        }
    }

    private Stripes runUntilCaughtUp(int count) throws IOException {
        Credentials credentials = Credentials.create(
                Files.createTempDirectory(root, "credentials").resolve("new"));
        // Loopback has addresses to spare, so no other test can have these.
        String subnet = "127." + ThreadLocalRandom.current().nextInt(1, 255) + "."
                + ThreadLocalRandom.current().nextInt(256) + ".";
        List<Address> all = IntStream.rangeClosed(1, count * NAMES.size())
                .mapToObj(host -> new Address(subnet + host, 9500))
                .toList();
        Stripes stripes = new Stripes(all, count, SHARDS);
        List<Coordinator> coordinators = new CopyOnWriteArrayList<>();
        try (SocketLoop hub = SocketLoop.start("hub", credentials, _ -> new NoHub())) {
            // An earlier release's coordinator does not start until it has heard the others.
            CompletableFuture.allOf(all.stream()
                            .map(own -> CompletableFuture.runAsync(
                                    () -> coordinators.add(start(own, stripes, credentials, hub)),
                                    Thread.ofPlatform().daemon()::start))
                            .toArray(CompletableFuture[]::new))
                    .join();
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> coordinators.stream()
                            .noneMatch(each -> each.status().coordinator().catchingUp()));
            for (int stripe = 1; stripe < count; stripe++) {
                Path dir = root.resolve(Stripes.name(0, stripe));
                int number = stripe;
                await().atMost(Duration.ofSeconds(60)).until(() -> new StripeFile(dir, number, count).isInUse());
            }
            return stripes;
        } finally {
            for (Coordinator coordinator : coordinators) {
                coordinator.close();
            }
        }
    }

    private Coordinator start(Address own, Stripes stripes, Credentials credentials, SocketLoop hub) {
        String name = Stripes.name(stripes.machines().indexOf(own) % NAMES.size(), stripes.stripeOf(own));
        try {
            return Coordinator.start(
                    new CoordinatorConfig(name, own, own, stripes, root.resolve(name), credentials),
                    hub,
                    () -> false,
                    _ -> false,
                    () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void assertAllIsThere(Release release) throws IOException {
        List<String[]> expected = Files.readAllLines(root.resolve("results.txt")).stream()
                .map(line -> line.split(" "))
                .toList();
        assertThat(expected).hasSize(release.results);
        for (String name : NAMES) {
            for (String shard : List.of("shard-0", "shard-1")) {
                assertShardHas(
                        root.resolve(name).resolve(shard),
                        expected.stream().filter(row -> row[0].equals(shard)).toList());
            }
            String ledger = Files.readString(find(name + "/control/state", "ledger-"), ISO_8859_1);
            for (long run : new long[] {release.firstRun, release.secondRun}) {
                assertThat(ledger)
                        .contains(new String(
                                ByteBuffer.allocate(Long.BYTES).putLong(run).array(), ISO_8859_1));
            }
        }
    }

    private static void assertShardHas(Path shard, List<String[]> rows) throws IOException {
        try (ResultStore store = ResultStore.open(shard.resolve("state"), 1 << 24)) {
            assertThat(store.count()).isEqualTo(rows.size());
            for (String[] row : rows) {
                assertThat(checksumOf(store, keyOf(row))).contains(Long.parseLong(row[3]));
            }
        }
    }

    private static Key keyOf(String[] row) {
        return new Key(Long.parseLong(row[1]), Long.parseLong(row[2]));
    }

    private static Optional<Long> checksumOf(ResultStore store, Key key) throws IOException {
        byte[] result = store.get(key);
        return Optional.ofNullable(result != null ? result : store.content(key)).map(value -> {
            CRC32C checksum = new CRC32C();
            checksum.update(value);
            return checksum.getValue();
        });
    }

    /** The file with the shortest name that begins so. */
    private Path find(String dir, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(dir))) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .min(Comparator.comparingInt(file -> file.toString().length()))
                    .orElseThrow();
        }
    }

    private static final class NoHub implements Endpoint {
        @Override
        public void opened(Link link) {}

        @Override
        public void received(Link link, Message message) {}

        @Override
        public void closed(Link link, String reason) {}

        @Override
        public long tick(long now) {
            return Long.MAX_VALUE;
        }
    }
}
