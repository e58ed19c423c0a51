package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.PAST_THE_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group is restored from a backup, and then a member comes back on the disk that it had before. */
class EarlierEraTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({PAST_THE_LOG + ", false", "10, false", "10, true"})
    void theOldDiskIsPutAsideAndCopiedAfresh(int undone, boolean restoredBefore) throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.stop(0);
            Coordinators.copy(cluster.dir(0), root.resolve("backup"));
            List<Long> backedUp = List.copyOf(cluster.acknowledged);
            cluster.start(0);
            if (restoredBefore) {
                restore(cluster, backedUp);
            }
            cluster.append(undone);
            cluster.awaitAgreement();
            restore(cluster, backedUp);

            cluster.stop(1);
            Coordinators.copy(root.resolve("old"), cluster.dir(1));
            cluster.start(1);
            cluster.append(3);
            cluster.awaitAgreement();

            assertThat(cluster.dir(1)).isDirectoryContaining("glob:**/g0.kept-*");
        }
    }

    private void restore(Coordinators cluster, List<Long> backedUp) throws IOException {
        cluster.stop(0, 1, 2);
        Coordinators.copy(cluster.dir(1), root.resolve("old"));
        Coordinators.copy(root.resolve("backup"), cluster.dir(0));
        Disk.deleteTree(cluster.dir(1));
        Disk.deleteTree(cluster.dir(2));
        cluster.acknowledged.retainAll(backedUp);
        // Eras are told apart by the second in which they begin.
        long soon = System.currentTimeMillis() + 3_000;
        Coordinators.await().until(() -> System.currentTimeMillis() > soon);
        cluster.start(0, 1, 2);
        cluster.append(2);
        cluster.awaitAgreement();
    }
}
