package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.PAST_THE_LOG;
import static dev.knotwork.replication.member.Coordinators.await;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.Disk;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crashes, torn writes and corruption. */
class DamageTest {
    @TempDir
    Path root;

    @Test
    void aLoneCoordinatorReplaysItsLog() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 1)) {
            cluster.append(PAST_THE_LOG);
            cluster.crash(0);
            cluster.start(0);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aBareMajorityRestartsAfterAllCrashInMidWrite() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            cluster.crash(0, 1, 2, 3, 4);
            for (int seat = 2; seat < 5; seat++) {
                Files.write(cluster.segments(seat).getLast(), tornRecord(), APPEND);
            }
            cluster.start(2, 3, 4);
            cluster.append(5);
            cluster.awaitAgreement();
        }
    }

    @Test
    void allRestartAfterAPowerLossThatLeftHolesInTheirLastWrites() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.crash(0, 1, 2);
            for (int seat = 0; seat < 3; seat++) {
                Files.write(cluster.segments(seat).getLast(), tornRecord(), APPEND);
                Files.write(cluster.segments(seat).getLast(), Ledger.entry(-1), APPEND);
            }
            cluster.start(0, 1, 2);
            cluster.awaitAgreement();
        }
    }

    @Test
    void corruptLogsAreRepairedFromPeers() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            cluster.append(20);
            cluster.awaitAgreement();
            cluster.crash(0, 1);
            flipByte(cluster.segments(0).getFirst());
            flipByte(cluster.segments(1).getLast());
            cluster.start(0, 1);
            cluster.awaitAgreement();
            assertThat(cluster.dir(0).resolve("g0.damaged")).doesNotExist();
        }
    }

    @Test
    void aReplicaThatFindsCorruptionIsRebuilt() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.append(PAST_THE_LOG);
            Path reported = Files.createFile(cluster.dir(0).resolve("g0/state/rot"));
            cluster.ledger(0).group.failed(new DamagedDataException("a bad checksum"));
            await().until(() -> !Files.exists(reported));
            cluster.awaitAgreement();

            Path thrown = Files.createFile(cluster.dir(1).resolve("g0/state/rot"));
            cluster.ledger(1).failNextApply.set(new DamagedDataException("a bad checksum"));
            cluster.append(1);
            await().until(() -> !Files.exists(thrown));
            cluster.awaitAgreement();
        }
    }

    @Test
    void aFolderIsKeptWhenTheDiskIsFullOrNoPeersCouldReplaceIt() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            Path kept = Files.createFile(cluster.dir(1).resolve("g0/state/kept"));
            cluster.failOneApply(1, new DamagedDataException("No space left on device"));
            cluster.crash(2);
            cluster.failOneApply(1, new DamagedDataException("a bad checksum"));
            assertThat(kept).exists();
        }
    }

    @Test
    void aBugInTheReplicaIsFatalAndItsEntryIsNotAcknowledged() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 1)) {
            RuntimeException bug = new IllegalStateException("a bug");
            cluster.ledger(0).failNextApply.set(bug);
            cluster.tryAppend(3);
            assertThat(cluster.acknowledged).hasSize(5);
            assertThat(cluster.fatal).containsExactly(bug);
            cluster.fatal.clear();
        }
    }

    /** Each round stops up to two coordinators, under load, and gives each a random fate. Set -Drounds to soak. */
    @Test
    void randomFaultsLoseNothing() throws Exception {
        Random random = new Random(Long.getLong("seed", 1));
        try (Coordinators cluster = Coordinators.running(root, 5)) {
            for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
                int[] victims = random.ints(0, 5).distinct().limit(2).toArray();
                AtomicBoolean done = new AtomicBoolean();
                Thread load = Thread.ofPlatform()
                        .daemon()
                        .start(() -> await().until(() -> {
                            cluster.tryAppend(4);
                            return done.get();
                        }));
                cluster.crash(victims);
                for (int seat : victims) {
                    Path backup = root.resolve("backup" + seat);
                    int fate = random.nextInt(4);
                    if (fate == 0) {
                        Disk.deleteTree(cluster.dir(seat));
                    } else if (fate == 1 && Files.exists(backup)) {
                        Coordinators.copy(backup, cluster.dir(seat));
                    } else if (fate == 2 && !cluster.segments(seat).isEmpty()) {
                        List<Path> segments = cluster.segments(seat);
                        flipByte(segments.get(random.nextInt(segments.size())));
                    } else {
                        Coordinators.copy(cluster.dir(seat), backup);
                    }
                }
                int target = cluster.acknowledged.size() + random.nextInt(PAST_THE_LOG);
                await().until(() -> cluster.acknowledged.size() > target);
                cluster.start(victims);
                await().until(() -> IntStream.of(victims)
                        .noneMatch(seat -> cluster.status(seat, 0).catchingUp()));
                done.set(true);
                load.join();
                cluster.awaitAgreement();
            }
        }
    }

    /** The start of a record of 4,096 bytes, which the file ends within. */
    private static byte[] tornRecord() {
        return new byte[] {0, 0, 16, 0, 0, 0, 0, 0, 0, 0, 0, 7};
    }

    private static void flipByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0) {
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
        }
    }
}
