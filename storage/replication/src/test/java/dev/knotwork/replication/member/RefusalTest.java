package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.knotwork.KnotworkException;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.Rotation;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Transport;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusalTest {
    @TempDir
    Path root;

    @Test
    void aFolderHasOneUserOneSeatAndOneFormat() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1)) {
            cluster.start(0);
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("Another coordinator is using");
            cluster.stop(0);

            Coordinators.copy(cluster.dir(0), cluster.dir(1));
            assertThatThrownBy(() -> cluster.start(1)).hasMessageContaining("belongs to coordinator 1 of 3");

            Disk.writeFields(cluster.dir(0).resolve("coordinator"), Map.of("format", 6));
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("is in format 6");
        }
    }

    @Test
    void aFolderOfAnotherClusterIsRefusedAndLeftAlone() throws IOException {
        try (Coordinators other = Coordinators.running(root.resolve("other"), 3);
                Coordinators cluster = Coordinators.running(root.resolve("ours"), 3)) {
            other.append(50);
            other.stop(0);
            cluster.stop(0);
            Coordinators.copy(other.dir(0), cluster.dir(0));
            cluster.start(0);
            await().until(() -> !cluster.fatal.isEmpty());
            assertThat(cluster.fatal.removeFirst())
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContaining("belongs to another cluster");
            cluster.stop(0);
            cluster.append(1);
            cluster.awaitAgreement();

            Coordinators.copy(cluster.dir(0), other.dir(0));
            other.start(0);
            other.awaitAgreement();
        }
    }

    @Test
    void aFolderKeepsItsGroupsEvenIfTheirRecordIsLost() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 1)) {
            cluster.stop(0);
            cluster.groups = 2;
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("holds the groups [g0]");
            Files.delete(cluster.dir(0).resolve("coordinator"));
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("holds the groups [g0]");

            cluster.groups = 1;
            cluster.start(0);
            cluster.awaitAgreement();
        }
    }

    @Test
    void emptyCoordinatorsWithOtherGroupsDoNotStopOneThatHasData() throws Exception {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.append(1);
            cluster.awaitAgreement();
            for (int seat = 0; seat < 3; seat++) {
                cluster.stop(seat);
            }
            cluster.groups = 2;
            for (int seat = 1; seat < 3; seat++) {
                Disk.deleteTree(cluster.dir(seat));
                cluster.start(seat);
            }
            try (Stream<Path> files = Files.walk(cluster.dir(0))) {
                for (Path anchor : files.filter(file -> file.endsWith("anchor")).toList()) {
                    Files.setLastModifiedTime(anchor, FileTime.fromMillis(0)); // As a restored copy differs.
                }
            }
            cluster.groups = 1;
            cluster.start(0);

            Thread.sleep(5000);

            assertThat(cluster.fatal).isEmpty();
        }
    }

    @Test
    void anEmptyCoordinatorWithOtherGroupsStopsAndJoinsOnceCorrected() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            cluster.stop(2);
            Disk.deleteTree(cluster.dir(2));
            cluster.groups = 2;
            cluster.start(2);
            await().until(() -> cluster.fatal.size() == 2);
            assertThat(cluster.fatal).allMatch(error -> error.getMessage().contains("the same --shards"));
            assertThat(cluster.ledger(2).numbers()).isEmpty();
            cluster.fatal.clear();
            cluster.stop(2);

            cluster.groups = 1;
            cluster.start(2);
            cluster.append(1);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aLoneCoordinatorAtAMembersAddressStops() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3);
                Coordinators lone = new Coordinators(root.resolve("lone"), 1, 1)) {
            cluster.stop(2);
            lone.credentials = cluster.credentials;
            lone.addresses.set(0, cluster.addresses.get(2));
            lone.start(0);
            await().until(() -> !lone.fatal.isEmpty());
            assertThat(lone.fatal).allMatch(error -> error.getMessage().contains("counts it as a member"));
            lone.fatal.clear();
        }
    }

    @Test
    void theListMustBeOddAndNameThisCoordinator() {
        List<Address> three = Address.parseAll("a:1,b:1,c:1");
        assertThatThrownBy(() -> Membership.of(three.subList(0, 2), three.getFirst()))
                .hasMessageContaining("odd number");
        assertThatThrownBy(() -> Membership.of(three, Address.parse("d:1"))).hasMessageContaining("is not among");
    }

    @Test
    void onlyThisClustersNodesWithTheSameListGetALink() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1)) {
            cluster.start(0);
            List<Address> list = cluster.addresses;
            try (Transport peer = transport(list, cluster.credentials);
                    Connection link = peer.connect(0)) {
                link.request(Connection.Op.MESSAGE, "g0", 1);
                link.out.write(new byte[4 * Long.BYTES]);
                link.out.writeByte('A');
                link.out.write(new byte[2 * Long.BYTES]);
                link.out.writeInt(Integer.MAX_VALUE);
                assertThatThrownBy(link::awaitReply).isInstanceOf(IOException.class);
                assertThat(peer.connect(0).isClosed()).isFalse();
            }
            try (Transport stranger = transport(list, Credentials.create(root.resolve("other")))) {
                assertThatThrownBy(() -> stranger.connect(0)).isInstanceOf(IOException.class);
            }
            try (Transport muddled = transport(List.of(list.get(0), list.get(2), list.get(1)), cluster.credentials)) {
                assertThatThrownBy(() -> muddled.connect(0)).hasMessageContaining("same list in the same order");
            }
            Credentials client = Credentials.load(root.resolve("credentials/client"));
            try (Socket socket = client.sslContext()
                    .getSocketFactory()
                    .createSocket(list.getFirst().host(), list.getFirst().port() + 1)) {
                // A node would be told that this is the wrong version.
                assertThatThrownBy(() -> {
                            socket.getOutputStream().write(new byte[4]);
                            new DataInputStream(socket.getInputStream()).readByte();
                        })
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void aLinkDoesNotOutlastTheAuthorityOfItsCertificate() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1)) {
            cluster.start(0);
            Path secrets = cluster.credentials.path();
            Rotation.take(secrets, Rotation.Step.TRUST);
            Path former = Files.createDirectory(root.resolve("former"));
            for (String file : List.of("ca.pem", "node-ca.pem", "cert.pem", "key.pem")) {
                Files.copy(secrets.resolve("node").resolve(file), former.resolve(file));
            }
            try (Transport peer = transport(cluster.addresses, Credentials.load(former));
                    Connection link = peer.connect(0)) {
                link.rest();
                Rotation.take(secrets, Rotation.Step.ISSUE);
                Rotation.take(secrets, Rotation.Step.DROP);

                // An idle link is closed anyway after two minutes.
                assertTimeoutPreemptively(
                        Duration.ofSeconds(100),
                        () -> assertThatThrownBy(link.in::readByte).isInstanceOf(IOException.class));
                assertThatThrownBy(() -> peer.connect(0)).isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void manySilentSocketsDoNotShutOutAPeer() throws IOException {
        List<Socket> silent = new ArrayList<>();
        try (Coordinators cluster = new Coordinators(root, 3, 1);
                Transport peer = transport(cluster.addresses, cluster.credentials)) {
            cluster.start(0);
            Address first = cluster.addresses.getFirst();
            while (silent.size() < 600) {
                silent.add(new Socket(first.host(), first.port() + 1));
            }
            assertThat(peer.connect(0).isClosed()).isFalse();
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void coordinatorsWhoseFormatsDifferRefuseEachOtherAndNameBoth() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1);
                Transport later = transport(cluster.addresses, cluster.credentials, "ledger 2")) {
            cluster.start(0);
            assertThatThrownBy(() -> later.connect(0)).hasMessageContainingAll("ledger 1", "ledger 2");
        }
    }

    private static Transport transport(List<Address> list, Credentials credentials) throws IOException {
        return transport(list, credentials, Coordinators.FORMATS);
    }

    private static Transport transport(List<Address> list, Credentials credentials, String formats) throws IOException {
        return new Transport(
                Coordinators.freshAddress(),
                Membership.of(list, list.get(1)),
                List.of("g0"),
                formats,
                credentials,
                Thread.ofPlatform().daemon().factory());
    }
}
