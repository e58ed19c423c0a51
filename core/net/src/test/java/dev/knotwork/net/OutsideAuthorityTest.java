package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A firm's own authority signs for the cluster, and for the firm's other hosts too. */
@Timeout(120)
class OutsideAuthorityTest {
    private static final Address LOOPBACK = new Address("127.0.0.1", 0);

    @TempDir
    Path dir;

    private Firm firm;
    private Credentials node;

    @BeforeEach
    void found() throws Exception {
        firm = Firm.root("EC", -9, 9);
        node = issue("CN=node,O=Firm", "knotwork-node", -1, 1);
    }

    @ParameterizedTest
    @CsvSource({
        "CN=node,knotwork-node,NODE",
        "CN=worker,knotwork-worker,WORKER",
        "CN=Ann Smith,knotwork-client,CLIENT",
        "'CN=ann,O=Firm',knotwork-client,CLIENT",
        "'O=Firm,CN=ann',urn:knotwork:client,CLIENT",
        "CN=c1.firm.example,c1.firm.example knotwork-node,NODE",
        "CN=w1.firm.example,urn:knotwork:worker,WORKER",
        "CN=ann,knotwork-node knotwork-client,CLIENT"
    })
    void whatWasIssuedForKnotworkGetsIn(String subject, @Nullable String name, Bearer bearer) throws Exception {
        Credentials credentials = issue(subject, name, -1, 1);
        try (Probe hub = new Probe("hub", node);
                Probe caller = new Probe("caller", credentials);
                Listener port = Listener.open(LOOPBACK, node, Map.of(Hello.HUB, hub.loop))) {
            caller.open(port.address(), Node.CLIENT);

            assertThat(hub.next(Opened.class).link().hello().name()).isEqualTo("ann");
            assertThat(credentials.bearer()).isEqualTo(bearer);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "CN=node,knotwork-node,-2,-1,expired at",
        "CN=ann,knotwork-client,-2,-1,expired at",
        "CN=node,knotwork-node,1,2,is not valid until",
        "CN=mail.firm.example,mail.firm.example,-1,1,not issued for Knotwork",
        "'O=Firm,CN=node',,-1,1,not issued for Knotwork",
        "'CN=node,O=Firm',,-1,1,not issued for Knotwork",
        "CN=worker,,-1,1,not issued for Knotwork",
        "CN=eve,email:knotwork-node,-1,1,not issued for Knotwork",
        "CN=operator,knotwork-client,-1,1,not issued for Knotwork",
        "CN=an\u200bn,knotwork-client,-1,1,not issued for Knotwork",
        "CN=printer,,-1,1,not issued for Knotwork",
        "CN=worker,worker.firm.example,-1,1,not issued for Knotwork",
        "CN=node,knotwork-client,-1,1,not issued for Knotwork",
        "O=Firm,knotwork-client,-1,1,not issued for Knotwork"
    })
    void anyOtherIsRefusedAndToldWhy(String subject, @Nullable String name, int from, int until, String cause)
            throws Exception {
        Credentials credentials = issue(subject, name, from, until);
        try (Probe hub = new Probe("hub", node);
                Probe caller = new Probe("caller", credentials);
                Listener port = Listener.open(LOOPBACK, node, Map.of(Hello.HUB, hub.loop))) {
            caller.dial(port.address(), Node.CLIENT);

            assertThat(caller.next(Closed.class).reason())
                    .startsWith(Link.REFUSED)
                    .contains(cause);
            assertThat(hub.events).isEmpty();
        }
    }

    @Test
    void aNodeThatHasExpiredNeitherListensNorIsTrustedAsAServer() throws Exception {
        Credentials expired = issue("CN=node", "knotwork-node", -2, -1);

        assertThatThrownBy(() -> expired.checkMayListen(LOOPBACK)).hasMessageContaining("expired at");
        assertThatThrownBy(() -> node.nodeTrustManager().checkServerTrusted(chainOf(expired), "EC"))
                .hasMessageContaining("expired at");
    }

    @Test
    void aCallerIsNotToldToChangeItsFolderForAServersDates() throws Exception {
        firm = firm.renewed(-9, -1);
        try (Probe hub = new Probe("hub", node);
                Probe caller = new Probe("caller", issue("CN=ann", "knotwork-client", -1, 1));
                Listener port = Listener.open(LOOPBACK, node, Map.of(Hello.HUB, hub.loop))) {
            caller.dial(port.address(), Node.CLIENT);

            assertThat(caller.next(Closed.class).reason())
                    .startsWith(Link.REFUSED)
                    .contains("expired at", "renew")
                    .doesNotContain(Credentials.VARIABLE);
        }
    }

    @Test
    void anAuthorityThatHasExpiredVouchesForNobody() throws Exception {
        firm = firm.renewed(-9, -1);
        Credentials late = issue("CN=node", "knotwork-node", -2, 2);

        assertThatThrownBy(() -> late.nodeTrustManager().checkClientTrusted(chainOf(node), "EC"))
                .hasMessageContaining("its authority expired at");
    }

    @ParameterizedTest
    @CsvSource({"RSA,RSA", "RSA,EC", "EC,Ed25519"})
    void aChainOfAnyKindOfKeyServesBothEnds(String ofAuthorities, String ofHolders) throws Exception {
        Firm issuing = Firm.root(ofAuthorities, -9, 9).under("CN=Issuing", 0, -9, 9);
        Credentials server = load(issuing.papers("CN=c1", "knotwork-node", -1, 1, ofHolders));
        Credentials ann = load(issuing.papers("CN=ann,CN=Users,DC=firm", "knotwork-client", -1, 1, ofHolders));
        try (Probe hub = new Probe("hub", server);
                Probe caller = new Probe("caller", ann);
                Listener port = Listener.open(LOOPBACK, server, Map.of(Hello.HUB, hub.loop))) {
            caller.open(port.address(), new Hello(Hello.Role.CLIENT, "bob", Hello.HUB));

            assertThat(hub.next(Opened.class).link().hello().caller().user()).isEqualTo("ann");
        }
    }

    @Test
    void everyLinkOfAChainIsChecked() throws Exception {
        Firm issuing = firm.under("CN=Issuing", 0, -9, 9);
        var good = chainUnder(issuing);
        node.nodeTrustManager().checkClientTrusted(good, "EC");

        assertRefused(new X509Certificate[] {good[0]}, "no valid chain");
        assertRefused(chainUnder(issuing.under("CN=Too deep", 0, -9, 9)), "no valid chain");
        assertRefused(chainUnder(firm.under("CN=No authority", -1, -9, 9)), "no valid chain");
        assertRefused(chainUnder(firm.under("CN=Old", 0, -9, -1)), "its authority expired at");
    }

    @Test
    void oneBranchOfTheFirmMayIssueNodesWhileAllOfItIssuesUsers() throws Exception {
        Firm grid = firm.under("CN=Grid", 0, -9, 9);
        Firm desk = firm.under("CN=Desk", 0, -9, 9);
        CertificateTrust trust = new CertificateTrust(
                new Authorities(List.of(grid.certificate()), List.of(firm.certificate())), Bearer.CLIENT, Bearer.NODE);

        trust.checkClientTrusted(chainUnder(grid), "EC");
        trust.checkClientTrusted(chainOf(load(desk.papers("CN=ann", "knotwork-client", -1, 1, "EC"))), "EC");
        assertThatThrownBy(() -> trust.checkClientTrusted(chainUnder(desk), "EC"))
                .hasMessageContaining("an authority for nodes");
    }

    @Test
    void theOtherBranchesDoNotComeToIssueNodesWhileTheFileThatSaysSoIsAway() throws Exception {
        Firm grid = firm.under("CN=Grid", 0, -9, 9);
        Path held = load(grid.papers("CN=node", "knotwork-node", -1, 1, "EC")).path();
        Files.write(held.resolve("node-ca.pem"), grid.certificate().getEncoded());
        Renewal renewal = new Renewal(held);
        Files.delete(held.resolve("node-ca.pem"));
        renewal.look();
        renewal.look();
        assertThat(renewal.current().authorities.ofNodes()).containsExactly(grid.certificate());

        Files.write(held.resolve("node-ca.pem"), firm.certificate().getEncoded());
        renewal.look();
        renewal.look();
        assertThat(renewal.current().authorities.ofNodes()).containsExactly(firm.certificate());
    }

    @Test
    void aUsersCertificatesWithOneSerialNumberAreToldApart() throws Exception {
        Credentials lost = issue("CN=ann", "knotwork-client", -1, 1);
        Credentials anew = load(firm.under("CN=Desk", 0, -9, 9).papers("CN=ann", "knotwork-client", -1, 1, "EC"));

        assertThat(chainOf(anew)[0].getSerialNumber()).isEqualTo(chainOf(lost)[0].getSerialNumber());
        assertThat(anew.holder().proof()).isNotEqualTo(lost.holder().proof()).matches("\\p{XDigit}{1,40}");
    }

    @Test
    void aChainThatWasAcceptedIsRefusedOnceItHasEnded() throws Exception {
        for (double seconds = 1; ; seconds *= 2) {
            X509Certificate[] chain =
                    chainOf(load(firm.papers("CN=node", "knotwork-node", -1, seconds / 86_400, "EC")));
            try {
                node.nodeTrustManager().checkClientTrusted(chain, "EC");
            } catch (CertificateException e) {
                assertThat(e).hasMessageContaining("expired at");
                continue;
            }
            while (Fitness.isCurrent(chain[0])) {
                Thread.sleep(50);
            }
            assertRefused(chain, "expired at");
            return;
        }
    }

    @Test
    void theFirstEndInAChainIsTheOneReported() throws Exception {
        Firm issuing = firm.under("CN=Issuing", 0, -9, 2);

        assertThat(load(issuing.papers("CN=node", "knotwork-node", -1, 5, "EC"))
                        .certified()
                        .until())
                .isEqualTo(issuing.certificate().getNotAfter().toInstant().getEpochSecond());
    }

    @Test
    void aKeyInAnotherFormIsRefusedWithTheRemedy() throws Exception {
        Path key = node.path().resolve("key.pem");
        Files.writeString(key, Files.readString(key).replace("PRIVATE", "EC PRIVATE"));

        assertThatThrownBy(() -> Credentials.load(node.path())).hasMessageContaining("openssl pkcs8");
    }

    private void assertRefused(X509Certificate[] chain, String cause) {
        assertThatThrownBy(() -> node.nodeTrustManager().checkClientTrusted(chain, "EC"))
                .hasMessageContaining(cause);
    }

    private X509Certificate[] chainUnder(Firm issuing) throws Exception {
        return chainOf(load(issuing.papers("CN=node", "knotwork-node", -1, 1, "EC")));
    }

    private static X509Certificate[] chainOf(Credentials credentials) {
        return credentials.keyManager().getCertificateChain("");
    }

    private Credentials issue(String subject, @Nullable String names, int from, int until) throws Exception {
        return load(firm.papers(subject, names, from, until, "EC"));
    }

    private Credentials load(Papers papers) throws Exception {
        Path folder = Files.createTempDirectory(dir, "").resolve("issued");
        PemFolder.write(folder, papers);
        return Credentials.load(folder);
    }
}
