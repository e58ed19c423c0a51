package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.PAST_THE_LOG;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A majority goes on, though it needs a member that must first copy the whole state. */
class NeededCopyTest {
    @TempDir
    Path root;

    @Test
    void aLeaderThatCrashedInACheckpointGivesACopy() throws IOException {
        try (Coordinators cluster = withTheLastFarBehind()) {
            cluster.ledger(0).checkpoint(cluster.ledger(0).lastIndex);
            cluster.crash(0, 1);

            cluster.start(0, 2);
            cluster.awaitAgreement();
            cluster.append(1);
        }
    }

    @Test
    void aCopyEndsThoughNoRoundIsShorterThanTheLast() throws IOException {
        try (Coordinators cluster = withTheLastFarBehind()) {
            cluster.ledger(0).rewrites = true;
            cluster.crash(1);

            cluster.start(2);
            cluster.awaitAgreement();
            cluster.append(1);
        }
    }

    private Coordinators withTheLastFarBehind() throws IOException {
        Coordinators cluster = Coordinators.running(root, 3);
        cluster.stop(2);
        cluster.append(PAST_THE_LOG);
        cluster.awaitAgreement();
        return cluster;
    }
}
