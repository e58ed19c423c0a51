package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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
    private static final String FIRM = "CN=Firm CA,O=Firm";
    private static final Address LOOPBACK = new Address("127.0.0.1", 0);

    @TempDir
    Path dir;

    private KeyPair firm;
    private X509Certificate authority;
    private Credentials node;

    @BeforeEach
    void found() throws Exception {
        firm = Authority.newKeys();
        authority = sign(FIRM, null, -9, 9, firm.getPublic());
        node = issue("CN=node,O=Firm", null, -1, 1);
    }

    @ParameterizedTest
    @CsvSource({
        "'CN=node,O=Firm',,NODE",
        "CN=node,knotwork-node,NODE",
        "CN=worker,,WORKER",
        "'CN=ann,O=Firm',knotwork-client,CLIENT"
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
        Credentials expired = issue("CN=node", null, -2, -1);

        assertThatThrownBy(() -> expired.checkMayListen(LOOPBACK)).hasMessageContaining("expired at");
        assertThatThrownBy(() -> node.nodeTrustManager().checkServerTrusted(chainOf(expired), "EC"))
                .hasMessageContaining("expired at");
    }

    @Test
    void anAuthorityThatHasExpiredVouchesForNobody() throws Exception {
        authority = sign(FIRM, null, -9, -1, firm.getPublic());
        Credentials late = issue("CN=node", null, -2, 2);

        assertThatThrownBy(() -> late.nodeTrustManager().checkClientTrusted(chainOf(node), "EC"))
                .hasMessageContaining("its authority expired at");
    }

    private static X509Certificate[] chainOf(Credentials credentials) {
        return credentials.keyManager().getCertificateChain("");
    }

    private Credentials issue(String subject, @Nullable String name, int from, int until) throws Exception {
        KeyPair keys = Authority.newKeys();
        Path folder = Files.createTempDirectory(dir, "").resolve("issued");
        PemFolder.write(folder, authority, sign(subject, name, from, until, keys.getPublic()), keys.getPrivate());
        return Credentials.load(folder);
    }

    /** The dates are in days from now. */
    private X509Certificate sign(String subject, @Nullable String name, int from, int until, PublicKey key)
            throws Exception {
        var builder = new JcaX509v3CertificateBuilder(
                        new X500Principal(FIRM),
                        BigInteger.ONE,
                        inDays(from),
                        inDays(until),
                        new X500Principal(subject),
                        key)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(subject.equals(FIRM)));
        if (name != null) {
            builder.addExtension(
                    Extension.subjectAlternativeName,
                    false,
                    new GeneralNames(new GeneralName(GeneralName.dNSName, name)));
        }
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(firm.getPrivate());
        return PemFolder.parse(builder.build(signer).getEncoded()).getFirst();
    }

    private static Date inDays(int days) {
        return Date.from(Instant.now().plus(Duration.ofDays(days)));
    }
}
