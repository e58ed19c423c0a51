package dev.knotwork.tests;

import static dev.knotwork.tests.HandCluster.THIS_BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedCoordinatorsTest {
    @TempDir
    Path dir;

    @Test
    void mostCoordinatorsMoveUnderARunAndNoOtherNodeRestarts() throws Exception {
        try (HandCluster cluster = new HandCluster(dir, 3)) {
            List<Address> first = List.copyOf(cluster.coordinators);
            for (String node : List.of("coordinator-1", "coordinator-2", "coordinator-3", "hub-1", "worker-1")) {
                cluster.start(node, THIS_BUILD);
            }
            cluster.awaitHealth();
            LongRun run = new LongRun(cluster, THIS_BUILD, LongRun.program(), 1);
            Address spare = new Address("127.0.0.1", 9);
            assertThat(move(cluster, first.getFirst(), spare).err()).contains("is running. Stop it for good first.");
            assertThat(move(cluster, spare, first.getFirst()).err()).contains("No coordinator is at " + spare);

            for (int seat = 0; seat < 2; seat++) {
                cluster.stop("coordinator-" + (seat + 1));
                cluster.coordinators.set(seat, cluster.newAddress());
                move(cluster, first.get(seat), cluster.coordinators.get(seat)).output();
                cluster.startAndAwait("coordinator-" + (seat + 1), THIS_BUILD);
                run.awaitProgress();
            }
            List<Address> latest = List.copyOf(cluster.coordinators);
            assertThat(cluster.awaitHealth().coordinators())
                    .extracting(Status.Coordinator::address)
                    .isEqualTo(latest.stream().map(Address::toString).toList());
            move(cluster, first.getFirst(), latest.getFirst()).output();

            // The third has no peer left at the addresses that it is given.
            cluster.kill("coordinator-3");
            cluster.coordinators.clear();
            cluster.coordinators.addAll(first);
            cluster.startAndAwait("coordinator-3", THIS_BUILD);
            cluster.kill("coordinator-1");
            run.awaitProgress();

            Command.Result old = cluster.start("coordinator-1", THIS_BUILD).await();
            assertThat(old.status()).isOne();
            assertThat(old.err()).contains("has been moved to " + latest.getFirst());
            run.awaitProgress();
            run.end();
            cluster.knotwork(THIS_BUILD, "node", "forget", "--older-than", "0s")
                    .await()
                    .output();
        }
    }

    private static Command.Result move(HandCluster cluster, Address from, Address to)
            throws IOException, InterruptedException {
        return cluster.knotwork(THIS_BUILD, "node", "move", from, to).await();
    }
}
