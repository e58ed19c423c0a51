package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What followers are told of the entries that their leader's replica has applied. */
class VerdictTest {
    @TempDir
    Path root;

    @Test
    void followersHearOfWholeEntriesAndOfNoOthersWhoeverLeads() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            List<Ledger> ledgers =
                    IntStream.range(0, 3).mapToObj(cluster::ledger).toList();
            ledgers.forEach(ledger -> ledger.takesWhole = number -> number % 20 != 0);
            cluster.append(100);
            cluster.stop(ledgers.indexOf(cluster.leader().orElseThrow()));
            cluster.append(100);
            cluster.awaitAgreement();

            assertThat(ledgers.stream().flatMap(ledger -> ledger.saidWhole.stream()))
                    .isNotEmpty()
                    .allMatch(number -> number > 5 && number % 20 != 0);
        }
    }

    @Test
    void followersGoOnWithoutTheVerdictOfALeaderThatIsStuck() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            Ledger leader = cluster.leader().orElseThrow();
            Ledger follower = cluster.ledger(cluster.ledger(0) == leader ? 1 : 0);
            leader.takesWhole = _ -> true;
            cluster.append(1);
            cluster.awaitAgreement();

            leader.disk = new CompletableFuture<>();
            try {
                var _ = leader.group.append(Ledger.entry(1000));
                await().until(() -> follower.numbers().contains(1000L));
            } finally {
                leader.disk.complete(null);
            }
            assertThat(follower.saidWhole).doesNotContain(1000L);
        }
    }
}
