package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
    private static final Address EVERYWHERE = new Address("0.0.0.0", 7400);
    private static final Address LOOPBACK = new Address("127.0.0.1", 7400);

    @TempDir
    Path dir;

    @Test
    void onlyTheOwnerMayReadThem() throws Exception {
        Credentials.create(dir.resolve("new"));
        try (var files = Files.walk(dir.resolve("new"))) {
            assertThat(files.toList())
                    .hasSize(17)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .endsWith("------"));
        }
    }

    @Test
    void eitherFolderLoadsAloneAndTheWholeGivesTheBestThatIsThere() throws Exception {
        Path whole = dir.resolve("whole");
        assertThat(Credentials.create(whole).isNode()).isTrue();
        assertThat(Credentials.load(whole.resolve("client")).isNode()).isFalse();
        assertThat(Credentials.load(Files.move(whole.resolve("node"), dir.resolve("moved")))
                        .isNode())
                .isTrue();
        assertThat(Credentials.load(whole).isNode()).isFalse();
    }

    @Test
    void existingOnesAreNeverOverwritten() {
        X509Certificate first = chain(Credentials.create(dir))[0];
        assertThatThrownBy(() -> Credentials.create(dir)).hasMessageContaining("already has");
        assertThat(chain(Credentials.load(dir))).containsExactly(first);
    }

    @Test
    void missingOrDamagedOnesGetAClearError() throws Exception {
        assertThatThrownBy(() -> Credentials.load(dir)).hasMessageContaining("knotwork credentials");
        Credentials.create(dir);
        Files.writeString(dir.resolve("node/key.pem"), "not a key");
        assertThatThrownBy(() -> Credentials.load(dir))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("Copy the folder again");
    }

    @Test
    void processesThatStartTogetherAgreeOnTheDefault() throws Exception {
        assertThat(IntStream.range(0, 8)
                        .parallel()
                        .mapToObj(i -> chain(Credentials.userDefault(dir))[0])
                        .distinct())
                .hasSize(1);
        try (var left = Files.list(dir)) {
            assertThat(left).containsExactly(dir.resolve("credentials"));
        }
    }

    @Test
    void onlyAClustersOwnNodeCredentialsMayListenBeyondLoopback() {
        Credentials byDefault = Credentials.load(Credentials.userDefault(dir).path());
        byDefault.checkMayListen(LOOPBACK);
        assertThatThrownBy(() -> byDefault.checkMayListen(EVERYWHERE)).hasMessageContaining("knotwork credentials");
        Credentials.create(dir.resolve("own")).checkMayListen(EVERYWHERE);
        assertThatThrownBy(() -> Credentials.load(dir.resolve("own/client")).checkMayListen(LOOPBACK))
                .hasMessageContaining("a client's credentials");
    }

    @Test
    void theNodeTrustManagerAcceptsOnlyThisClustersNodes() throws Exception {
        Credentials node = Credentials.create(dir.resolve("ours"));
        var trust = node.nodeTrustManager();
        trust.checkClientTrusted(chain(node), "EC");
        for (X509Certificate[] other : new X509Certificate[][] {
            chain(Credentials.load(dir.resolve("ours/client"))),
            chain(node.forWorker()),
            chain(Credentials.create(dir.resolve("theirs"))),
            {}
        }) {
            assertThatThrownBy(() -> trust.checkClientTrusted(other, "EC")).isInstanceOf(CertificateException.class);
            assertThatThrownBy(() -> trust.checkServerTrusted(other, "EC")).isInstanceOf(CertificateException.class);
        }
    }

    /** Each file has what that release's code issued: its authority, a node, a client, and a worker if it had those. */
    @ParameterizedTest
    @ValueSource(strings = {"36bc172", "ca269c89", "17e28782", "c6f78b27"})
    void thoseOfEveryReleaseKeepTheirRoles(String release) throws Exception {
        var issued = PemFolder.parse(Files.readAllBytes(Path.of("src/test/resources/released", release + ".pem")));
        Authorities authorities = new Authorities(issued.subList(0, 1), List.of());
        List<Bearer> roles = List.of(Bearer.NODE, Bearer.CLIENT, Bearer.WORKER);

        assertThat(authorities.knowUsers()).isFalse();
        for (int i = 1; i < issued.size(); i++) {
            assertThat(authorities.vouchFor(List.of(issued.get(i)), "it")).hasSize(2);
            assertThat(Bearer.of(issued.get(i))).isEqualTo(roles.get(i - 1));
        }
    }

    private static X509Certificate[] chain(Credentials credentials) {
        return credentials.keyManager().getCertificateChain("any");
    }
}
