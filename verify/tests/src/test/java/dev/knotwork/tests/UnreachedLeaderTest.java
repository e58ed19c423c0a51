package dev.knotwork.tests;

import static org.awaitility.Awaitility.await;

import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Status;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A coordinator that only the other coordinators reach gives up its leads. */
@Tag("heavy")
class UnreachedLeaderTest {
    /** A hub's network, in which links to one address lead to another. */
    private record Diverted(Loop loop, Address from, Address to) implements Loop {
        @Override
        public long now() {
            return loop.now();
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(task);
        }

        @Override
        public Link connect(Address address, Hello hello) {
            return loop.connect(address.equals(from) ? to : address, hello);
        }
    }

    @Test
    void aLeaderThatNoSeparateHubReachesHandsOver() throws Exception {
        try (PortLease unused = PortLease.take();
                TestCluster cluster = TestCluster.start("--coordinators=3", "--workers=1", "--slots=1")) {
            String leader = cluster.awaitStatus(_ -> true).controlLeader();

            try (var _ = startFarHub(cluster, leader, unused)) {
                await().atMost(Command.LIMIT)
                        .ignoreExceptions()
                        .until(
                                cluster::status,
                                status -> !status.controlLeader().equals(leader)
                                        && status.hubs().stream()
                                                .anyMatch(hub -> hub.name().equals("far") && !hub.stranded())
                                        && status.shards().stream()
                                                .map(Status.Shard::leader)
                                                .noneMatch(name -> name.isEmpty() || name.equals(leader)));
            }
        }
    }

    /** Workers that reach only the far hub need that. */
    @Test
    void aLeaderThatOneOfTwoSeparateHubsCannotReachHandsOver() throws Exception {
        try (PortLease unused = PortLease.take();
                TestCluster cluster = TestCluster.start("--coordinators=3", "--hubs=1", "--workers=1", "--slots=1")) {
            String leader = cluster.awaitStatus(_ -> true).controlLeader();

            try (var _ = startFarHub(cluster, leader, unused)) {
                await().atMost(Duration.ofSeconds(15))
                        .ignoreExceptions()
                        .until(() -> !cluster.status().controlLeader().equals(leader));
            }
        }
    }

    /** Starts a separate hub that reaches every coordinator but one. */
    private static SocketLoop startFarHub(TestCluster cluster, String unreached, PortLease unused) throws Exception {
        Address cutOff =
                Address.parse(Objects.requireNonNull(cluster.node(unreached).address()));
        Address nowhere = new Address(cutOff.host(), unused.first());
        HubConfig config = new HubConfig(
                "far",
                new Address(cutOff.host(), unused.first() + 1),
                cluster.local().addresses(),
                true);
        return SocketLoop.start(
                "hub", cluster.local().credentials(), loop -> new Hub(new Diverted(loop, cutOff, nowhere), config));
    }
}
