package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.PAST_THE_LOG;
import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators come back with less than they had, and nothing that was acknowledged is lost. */
class LostDiskTest {
    @TempDir
    Path root;

    @Test
    void twoEmptyDisksAndALaggingSurvivorElectNobody() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            commitWithout(cluster, PAST_THE_LOG, 2, 3);
            Disk.deleteTree(cluster.dir(0));
            Disk.deleteTree(cluster.dir(1));
            waitForTheOnlyHolder(cluster);
        }
    }

    @Test
    void twoOldCopiesAndALaggingSurvivorElectNobody() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            cluster.stop(0, 1);
            Coordinators.copy(cluster.dir(0), root.resolve("old0"));
            Coordinators.copy(cluster.dir(1), root.resolve("old1"));
            cluster.start(0, 1);
            cluster.awaitAgreement();
            commitWithout(cluster, PAST_THE_LOG, 2, 3);
            Coordinators.copy(root.resolve("old0"), cluster.dir(0));
            Coordinators.copy(root.resolve("old1"), cluster.dir(1));
            waitForTheOnlyHolder(cluster);
        }
    }

    @Test
    void aRollbackThatLeavesNoTraceIsCaughtByAnyHolderThatAnswers() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            List<String> parts = List.of("g0/state", "g0/entries", "g0/member");
            cluster.stop(0, 1);
            for (int seat : List.of(0, 1)) {
                Coordinators.copy(cluster.dir(seat), root.resolve("old" + seat));
            }
            cluster.start(0, 1);
            commitWithout(cluster, 10, 2, 3);
            for (int seat : List.of(0, 1)) {
                for (String part : parts) {
                    Coordinators.copy(
                            root.resolve("old" + seat).resolve(part),
                            cluster.dir(seat).resolve(part));
                }
            }
            cluster.start(4, 0, 1, 2, 3);
            cluster.append(1);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aWholeClusterStartsFromCopies() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.crash(0, 1, 2);
            for (int seat = 0; seat < 3; seat++) {
                Coordinators.copy(cluster.dir(seat), root.resolve("copy"));
                Coordinators.copy(root.resolve("copy"), cluster.dir(seat));
            }
            cluster.start(0, 1, 2);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aNewClusterWaitsForAllItsCoordinators() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1)) {
            cluster.start(0, 1);
            cluster.assertNoLeaderAppears();
            cluster.start(2);
            cluster.append(1);
            cluster.awaitAgreement();
        }
    }

    @Test
    void theLeaderIsReplacedUnderLoadAndTheLogsStayShort() throws Exception {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.crash(0);
            Disk.deleteTree(cluster.dir(0));
            cluster.append(3 * PAST_THE_LOG);
            int most = (Coordinators.KEPT_BYTES + Coordinators.CHECKPOINT_BYTES) / Coordinators.SEGMENT_BYTES + 3;
            await().until(() -> cluster.segments(1).size() <= most);

            cluster.start(0);
            await().until(() -> {
                cluster.tryAppend(2);
                return cluster.ledger(0) != null && cluster.ledger(0).leading;
            });
            cluster.crash(1);
            cluster.append(5);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aCoordinatorIsReplacedAtANewAddress() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            cluster.crash(4);
            Disk.deleteTree(cluster.dir(4));
            cluster.addresses.set(4, Coordinators.freshAddress());
            cluster.start(4);
            for (int seat = 3; seat >= 0; seat--) {
                cluster.stop(seat);
                cluster.start(seat);
            }
            cluster.append(5);
            cluster.awaitAgreement();
        }
    }

    /** Leaves all five down, and the last entries on 0, 1 and 4 alone. */
    private static void commitWithout(Coordinators cluster, int entries, int... lagging) throws IOException {
        cluster.stop(lagging);
        cluster.append(entries);
        cluster.crash(0, 1, 4);
    }

    private static void waitForTheOnlyHolder(Coordinators cluster) throws IOException {
        cluster.start(0, 1, 2, 3);
        cluster.assertNoLeaderAppears();
        assertThat(cluster.status(0, 0).catchingUp()).isTrue();
        assertThat(cluster.status(0, 0).obstacle())
                .contains("3 that have kept their data", "waiting for " + cluster.addresses.get(4));
        cluster.start(4);
        cluster.append(5);
        cluster.awaitAgreement();

        // The two that were lost are full members again.
        cluster.crash(3, 4);
        cluster.append(5);
        cluster.awaitAgreement();
    }
}
