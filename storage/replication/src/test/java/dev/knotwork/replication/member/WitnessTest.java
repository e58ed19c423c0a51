package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.PAST_THE_LOG;
import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five real members, of which seats 0 to 2 are holders and seats 3 and 4 witnesses. */
class WitnessTest {
    private static final long NEVER_COPIES = Long.MAX_VALUE;

    @TempDir
    Path root;

    private Coordinators cluster;

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void witnessesAreSentNoDataWhileTheHoldersKeepUp() throws IOException {
        start(NEVER_COPIES);
        awaitHeadersAlone();

        assertThat(cluster.ledger(3)).isNull();
        assertThat(cluster.dir(3).resolve("g0/state")).isEmptyDirectory();
        cluster.awaitAgreement();
    }

    @Test
    void aHolderThatWasAwayGetsWhatItMissedFromTheWitnessesAndLeads() throws IOException {
        start(NEVER_COPIES);
        awaitHeadersAlone();
        cluster.crash(2);
        cluster.append(PAST_THE_LOG);
        cluster.crash(0, 1);
        cluster.start(2);

        cluster.append(5);
        cluster.awaitAgreement();
        assertThat(cluster.leader()).contains(cluster.ledger(2));
    }

    @Test
    void theLogIsKeptLongerForAHolderThatIsAwayButNotForEver() throws IOException {
        cluster = new Coordinators(root, 5, 1);
        cluster.holderBytes = 2L * PAST_THE_LOG * Ledger.ENTRY_BYTES;
        cluster.witnessBytes = NEVER_COPIES;
        cluster.start(0, 1, 2, 3, 4);
        cluster.append(5);
        cluster.awaitAgreement();
        await().until(() -> cluster.ledger(0).leading);
        cluster.append(5);
        Path first = cluster.segments(0).getFirst();

        cluster.crash(2);
        cluster.append(PAST_THE_LOG);
        assertThat(first).exists();

        cluster.append(3 * PAST_THE_LOG);
        assertThat(cluster.segments(0)).hasSizeLessThan(3 * Coordinators.KEPT_BYTES / Coordinators.SEGMENT_BYTES);
    }

    @Test
    void twoHoldersThatLoseTheirDisksCopyTheThird() throws IOException {
        start(NEVER_COPIES);
        awaitHeadersAlone();
        cluster.crash(0, 1);
        cluster.append(PAST_THE_LOG);
        wipe(0, 1);
        cluster.start(0, 1);

        cluster.append(5);
        cluster.awaitAgreement();
    }

    @Test
    void aWitnessThatLosesItsDiskCopiesNothing() throws IOException {
        start(NEVER_COPIES);
        cluster.crash(3);
        wipe(3);
        awaitHeadersAlone();
        cluster.append(PAST_THE_LOG);
        cluster.start(3);
        cluster.awaitAgreement();
        assertThat(cluster.isWitness(3)).isTrue();

        cluster.crash(0, 1);
        cluster.append(5);
        cluster.awaitAgreement();
    }

    @Test
    void witnessesCopyTheStateDuringALongAbsenceAndDropItAfterwards() throws IOException {
        start(500_000);
        cluster.crash(0, 1);
        await().until(() -> {
            cluster.append(8);
            return !cluster.isWitness(3) && !cluster.isWitness(4);
        });
        cluster.awaitAgreement();

        cluster.start(0);
        cluster.crash(2);
        cluster.append(5);
        cluster.start(1, 2);
        await().ignoreExceptions().until(() -> cluster.isWitness(3) && cluster.isWitness(4));
        cluster.append(5);
        cluster.awaitAgreement();
    }

    @Test
    void aHolderOnAFullDiskIsRebuiltOnceAWitnessHasCopiedTheState() throws IOException {
        start(NEVER_COPIES);
        awaitHeadersAlone();
        cluster.stop(1);
        Path ballast = Files.write(cluster.dir(1).resolve("g0/state").resolve(Coordinators.BALLAST), new byte[8 << 20]);
        cluster.start(1);

        await().until(() -> Files.notExists(ballast));

        assertThat(cluster.ledger(3).numbers()).containsAll(cluster.acknowledged);
        assertThat(cluster.ledger(4)).isNull();
        await().ignoreExceptions().until(() -> cluster.isWitness(3));
        cluster.append(5);
        cluster.awaitAgreement();
    }

    @Test
    void aClusterGoesOnFromItsHoldersBackupsThoughTheWitnessesAreNewer() throws IOException {
        start(NEVER_COPIES);
        cluster.stop(0);
        Coordinators.copy(cluster.dir(0), root.resolve("backup"));
        int backedUp = cluster.acknowledged.size();
        cluster.start(0);
        awaitHeadersAlone();
        cluster.stop(0, 1, 2, 3, 4);
        wipe(1, 2);
        Coordinators.copy(root.resolve("backup"), cluster.dir(0));
        cluster.acknowledged.subList(backedUp, cluster.acknowledged.size()).clear();
        cluster.start(0, 1, 2, 3, 4);

        cluster.append(5);
        cluster.awaitAgreement();
    }

    @Test
    void aGroupWhoseHoldersAreAllEmptyWaitsAndSaysWhy() throws IOException {
        start(NEVER_COPIES);
        awaitHeadersAlone();
        cluster.stop(0, 1, 2, 3, 4);
        wipe(0, 1, 2, 4);
        cluster.start(0, 1, 2, 3, 4);

        cluster.assertNoLeaderAppears();
        await().untilAsserted(() -> assertThat(cluster.status(3, 0).obstacle()).contains("is a witness"));
    }

    private void start(long witnessBytes) throws IOException {
        cluster = new Coordinators(root, 5, 1);
        cluster.witnessBytes = witnessBytes;
        cluster.start(0, 1, 2, 3, 4);
        cluster.append(5);
        cluster.awaitAgreement();
    }

    /** Appends until seat 4 has taken ten entries in less room than the data of one. */
    private void awaitHeadersAlone() {
        await().ignoreExceptions().until(() -> {
            Path file = cluster.segments(4).getLast();
            long before = file.toFile().length();
            cluster.append(10);
            long applied = cluster.status(0, 0).applied();
            await().until(() -> cluster.status(4, 0).applied() >= applied);
            return file.equals(cluster.segments(4).getLast()) && file.toFile().length() - before < Ledger.ENTRY_BYTES;
        });
    }

    private void wipe(int... seats) throws IOException {
        for (int seat : seats) {
            Disk.deleteTree(cluster.dir(seat));
        }
    }
}
