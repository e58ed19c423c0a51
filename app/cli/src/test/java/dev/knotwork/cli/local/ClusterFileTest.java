package dev.knotwork.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
    private static final MachineShares SMALL = new MachineShares(2, 24 * 1024);

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({
        "1,  8,   --hubs=0,      2,   1",
        "2,  24,  --hubs=2,      2,   1",
        "8,  32,  --hubs=0,      2,   4",
        "32, 128, --hubs=0,      5,   7",
        "32, 128, --slots=2,     16,  2",
        "32, 128, --workers=100, 100, 1",
    })
    void theDefaultsGiveEachCoreASlotAndFitInMemory(int cores, int gigabytes, String option, int workers, int slots) {
        MachineShares machine = new MachineShares(cores, gigabytes * 1024L);

        ClusterFile file = ClusterFile.plan(dir, ClusterShape.of("--base-port=7400", option), null, machine);

        assertThat(file.count(Role.COORDINATOR)).isEqualTo(5);
        assertThat(file.count(Role.WORKER)).isEqualTo(workers);
        assertThat(file.slots()).isEqualTo(slots);
        assertThat(file.nodes().stream()
                        .mapToLong(node -> machine.heap(node.role(), file.count(node.role()), slots))
                        .sum())
                .isLessThanOrEqualTo(machine.megabytes() * 70 / 100);
    }

    @Test
    void anExistingClusterKeepsWhatTheOptionsLeaveOut() throws IOException {
        ClusterFile first = plan(null, "--base-port=7400", "--coordinators=3", "--hubs=1", "--worker-heap=1g");
        first.with(first.nodes().getFirst().withPid(42)).write(dir);

        ClusterFile again = plan(ClusterFile.read(dir), "--workers=3");

        assertThat(again.address()).isEqualTo("127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404");
        assertThat(again.workerHeap()).isEqualTo(1024);
        assertThat(again.nodes().getFirst().pid()).isEqualTo(42);
        assertThat(again.nodes().stream().skip(3).map(LocalNode::name))
                .containsExactly("hub-1", "worker-1", "worker-2", "worker-3");
    }

    @Test
    void aFileFromBeforeStripesGainsThemAndNoNodeMoves() throws IOException {
        ClusterFile first = plan(null, "--base-port=7400", "--coordinators=3", "--hubs=1", "--workers=0");
        first.write(dir);
        Path file = dir.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replace("\"stripes\" : 1,", ""));
        assertThat(file).content().doesNotContain("\"stripes\"");

        ClusterFile grown = plan(ClusterFile.read(dir), "--stripes=2");

        assertThat(grown.address()).isEqualTo(first.address());
        assertThat(grown.nodes()).containsAll(first.nodes());
        assertThat(grown.count(Role.COORDINATOR)).isEqualTo(6);
        assertThat(grown.nodes()).map(LocalNode::address).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "12, 1", "13, 2", "32, 3", "128, 5"})
    void theShardsSuitTheFirstMachineAndStayOnAnother(int cores, int shards) throws IOException {
        ClusterFile.plan(dir, ClusterShape.of("--base-port=7400"), null, new MachineShares(cores, 8192))
                .write(dir);

        ClusterFile moved = ClusterFile.plan(dir, ClusterShape.of(), ClusterFile.read(dir), new MachineShares(6, 8192));

        assertThat(moved.shards()).isEqualTo(shards);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--coordinators=3", "--shards=5", "--base-port=7500"})
    void theCoordinatorsOfAnExistingClusterCannotChange(String option) {
        ClusterFile first = plan(null, "--base-port=7400");

        assertThatThrownBy(() -> plan(first, option)).hasMessageContaining("cannot change");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "[1]", "{\"version\": 2, \"nodes\": []}", "{\"version\": 1, \"nod"})
    void aFileThatIsNotOursIsRefused(String text) throws IOException {
        Files.writeString(dir.resolve("cluster.json"), text);

        assertThatThrownBy(() -> ClusterFile.read(dir))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("does not describe a Knotwork cluster");
    }

    @Test
    void aProcessThatTookOverANodesIdIsNotTheNode() {
        LocalNode node = plan(null, "--base-port=7400").nodes().getFirst();

        assertThat(Stream.of(node, node.withPid(ProcessHandle.current().pid())))
                .allMatch(candidate -> candidate.process().isEmpty());
    }

    private ClusterFile plan(ClusterFile old, String... options) {
        return ClusterFile.plan(dir, ClusterShape.of(options), old, SMALL);
    }
}
