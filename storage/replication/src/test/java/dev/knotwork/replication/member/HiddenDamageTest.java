package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.PAST_THE_LOG;
import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.Disk;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that no start and no read comes across, and damage that a member cannot start with. */
class HiddenDamageTest {
    private static final String DATA = "g0/state/data/entries";

    @TempDir
    Path root;

    @Test
    void aNewDiskGetsASoundCopyAndTheDamagedLeaderIsRebuilt() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1)) {
            cluster.checks = HiddenDamageTest::betweenScrubs;
            cluster.start(0, 1, 2);
            cluster.append(PAST_THE_LOG);
            // Two are a majority, so the third may still lack the data. It must hold the one sound copy.
            cluster.awaitAgreement();
            await().until(() -> cluster.ledger(0).leading);
            flip(cluster.dir(0).resolve(DATA), 100);
            cluster.stop(1);
            Disk.deleteTree(cluster.dir(1));
            cluster.start(1);
            await().until(() -> !cluster.status(1, 0).catchingUp());
            assertSound(cluster, 1);
            await().ignoreExceptions().untilAsserted(() -> assertSound(cluster, 0));
            cluster.awaitAgreement();
        }
    }

    @Test
    void holdersThatLagKeepTheirStoresAndCatchUpFromTheWitnesses() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 5, 1)) {
            cluster.checks = HiddenDamageTest::betweenScrubs;
            cluster.witnessBytes = Long.MAX_VALUE;
            cluster.start(0, 1, 2, 3, 4);
            cluster.append(PAST_THE_LOG);
            cluster.awaitAgreement();
            cluster.stop(1, 2);
            cluster.append(PAST_THE_LOG);
            flip(cluster.dir(0).resolve(DATA), 100);
            cluster.start(1, 2);
            await().until(() ->
                    !cluster.status(1, 0).catchingUp() && !cluster.status(2, 0).catchingUp());
            assertSound(cluster, 1);
            assertSound(cluster, 2);
            await().ignoreExceptions().untilAsserted(() -> assertSound(cluster, 0));
            cluster.awaitAgreement();
        }
    }

    @Test
    void theScrubCoversTheStateTheLogAndTheMemberFile() throws IOException {
        CompletableFuture<Boolean> harmed = new CompletableFuture<>();
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            cluster.stop(1, 3, 4);
            flip(cluster.dir(1).resolve(DATA), 100);
            cluster.start(1);
            cluster.checks = dir -> harmed.isDone()
                    ? Ledger.checks(dir)
                    : List.of(new FileCheck(dir.resolve("gate"), _ -> harmed.join()));
            cluster.start(3, 4);
            cluster.append(1);
            cluster.awaitAgreement();
            await().until(() -> cluster.ledger(3).numbers().containsAll(cluster.acknowledged));
            Path log = cluster.segments(3).getLast();
            Path stale = Files.createFile(cluster.dir(3).resolve("g0/stale"));
            flip(log, Files.size(log) - 1);
            flip(cluster.dir(4).resolve("g0/member"), 0);
            harmed.complete(true);
            await().ignoreExceptions().untilAsserted(() -> {
                assertSound(cluster, 1);
                assertThat(stale).doesNotExist();
                Disk.readFields(cluster.dir(4).resolve("g0/member"));
            });
            cluster.awaitAgreement();
        }
    }

    @Test
    void theScrubGoesOnAfterTheFileThatItCheckedLast() throws IOException {
        List<Path> order = new CopyOnWriteArrayList<>();
        try (Coordinators cluster = new Coordinators(root, 1, 1)) {
            cluster.checks = dir -> List.of("a", "b", "c").stream()
                    .map(name -> new FileCheck(dir.resolve(name), _ -> {
                        order.add(Path.of(name));
                        if (order.size() == 2) {
                            throw new IOException("This stops the member, as a restart would");
                        }
                    }))
                    .toList();
            cluster.start(0);
            await().until(() -> order.size() == 5);
            assertThat(order).map(Path::toString).containsExactly("a", "b", "b", "c", "a");
        }
    }

    @Test
    void twoOfThreeThatCannotStartAreRebuiltAndTheirFoldersAreKept() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.stop(0, 1, 2);
            flip(cluster.dir(0).resolve("g0/member"), 0);
            flip(cluster.dir(1).resolve("g0/state/head"), 0);
            cluster.start(0, 1, 2);
            await().ignoreExceptions().until(() -> cluster.leader().isPresent());
            cluster.awaitAgreement();
            assertThat(cluster.dir(0)).isDirectoryContaining("glob:**/g0.kept-*");
        }
    }

    /** As in the day between two rounds, only a copy comes across the damage. */
    private static List<FileCheck> betweenScrubs(Path dir) throws IOException {
        return Thread.currentThread().getName().startsWith("scrub") ? List.of() : Ledger.checks(dir);
    }

    private static void assertSound(Coordinators cluster, int seat) throws IOException {
        for (FileCheck check : Ledger.checks(cluster.dir(seat).resolve("g0/state"))) {
            check.reading().run(FileCheck.Pace.FULL_SPEED);
        }
    }

    private static void flip(Path path, long at) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(at);
            int sound = file.readUnsignedByte();
            file.seek(at);
            file.write(sound ^ 1);
        }
    }
}
