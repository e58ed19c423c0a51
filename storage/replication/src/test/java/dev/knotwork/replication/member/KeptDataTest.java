package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy is given up only for proven damage, and only while enough intact ones exist. */
class KeptDataTest {
    @TempDir
    Path root;

    @Test
    void aFaultThatProvesNoDamageDiscardsNothing() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            Path kept = Files.createFile(cluster.dir(1).resolve("g0/state/kept"));
            for (IOException fault : List.of(
                    new IOException("The manifest has store format 4, but this release reads format 3"),
                    new FileSystemException("head", null, "Too many open files"),
                    new AccessDeniedException("head"))) {
                cluster.failOneApply(1, fault);
                assertThat(kept).as("after %s", fault).exists();
            }
        }
    }

    @Test
    void aMemberOnAFullDiskIsRebuiltOnlyOnceItsPeersHoldLess() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            IOException full = new IOException("No space left on device");
            Path forgotten = Files.createFile(cluster.dir(1).resolve("g0/state/forgotten"));
            cluster.failOneApply(1, full);
            assertThat(forgotten).exists();

            Files.write(forgotten, new byte[1 << 20]);
            await().until(() -> {
                cluster.failOneApply(1, full);
                return Files.notExists(forgotten);
            });
        }
    }

    @Test
    void peersInDoubtAreNoReasonToDiscardADamagedCopy() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.stop(0, 1, 2);
            for (int seat = 1; seat < 3; seat++) {
                Coordinators.copy(cluster.dir(seat), root.resolve("copy"));
                Coordinators.copy(root.resolve("copy"), cluster.dir(seat));
            }
            Path kept = Files.createFile(cluster.dir(0).resolve("g0/state/kept"));
            Path head = cluster.dir(0).resolve("g0/state/head");
            byte[] sound = Files.readAllBytes(head);
            Files.writeString(head, "rot");
            cluster.start(1, 2, 0);
            await().during(Duration.ofMillis(3L * Timing.ELECTION_MAX_MILLIS))
                    .failFast(() -> !Files.exists(kept))
                    .until(() -> Files.exists(kept));
            Files.write(head, sound);
            cluster.awaitAgreement();
        }
    }

    /** The process that saw a sync fail may be gone, and a second sync of the same pages would write nothing. */
    @Test
    void theEndOfTheLogIsWrittenAnewBeforeItCountsAsSynced() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.crash(1);
            Path tail = cluster.segments(1).getLast();
            Path before = Files.createLink(root.resolve("before"), tail);
            cluster.start(1);
            cluster.awaitAgreement();
            for (Path segment : cluster.segments(1)) {
                assertThat(Files.isSameFile(segment, before)).isFalse();
            }
        }
    }
}
