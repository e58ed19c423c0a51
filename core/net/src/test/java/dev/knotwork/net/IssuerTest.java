package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IssuerTest {
    @TempDir
    Path dir;

    @BeforeEach
    void create() {
        Credentials.create(dir);
    }

    @Test
    void aCertificateNamesItsUserWhateverTheySay() throws Exception {
        assertThat(Issuer.newUser(dir, "ann.lee@desk").upgraded()).isFalse();
        assertThat(seen("users/ann.lee@desk").user()).isEqualTo("ann.lee@desk");
        assertThat(seen("client").user()).isEqualTo("client");
        assertThat(seen("worker").user()).isEqualTo("worker");
        assertThat(seen("node").isOperator()).isTrue();
    }

    @Test
    void credentialsOfAnEarlierReleaseWorkAndGainUsers() throws Exception {
        Path authorities = dir.resolve("node/ca.pem");
        Files.copy(dir.resolve("client/ca.pem"), authorities, StandardCopyOption.REPLACE_EXISTING);
        Files.move(dir.resolve("authority"), dir.resolve("gone"));
        assertThat(seen("client")).isEqualTo(new Caller(Caller.Kind.UNNAMED, "night", ""));

        assertThat(Issuer.newUser(dir, "ann").upgraded()).isTrue();
        assertThat(seen("users/ann").user()).isEqualTo("ann");
        assertThat(seen("client").mayActFor("night")).isFalse();
        assertThat(seen("worker").mayActFor("night")).isFalse();
        Credentials.load(dir.resolve("users/ann")).nodeTrustManager().checkServerTrusted(chain("node"), "EC");
    }

    @Test
    void theKeptKeyCanMakeNoNodeAndIsNoUser() throws Exception {
        Papers kept = PemFolder.papers(dir.resolve("authority"));
        Authority authority = new Authority(kept.certificate(), kept.key);
        for (Bearer bearer : List.of(Bearer.NODE, Bearer.WORKER)) {
            var made = PemFolder.parse(authority.issue(
                    bearer, bearer.toString(), Authority.newKeys().getPublic()));
            assertThatThrownBy(() -> trust().checkClientTrusted(made.toArray(X509Certificate[]::new), "EC"))
                    .hasMessageContaining("another cluster");
        }
        assertThatThrownBy(() -> seen("authority")).hasMessageContaining("only for issuing");
    }

    @Test
    void badNamesAndFoldersAreRefused() throws IOException {
        for (String name :
                List.of("", "..", "../node", "a,CN=node", "a b", "-x", "a".repeat(65), "node", "Worker", "client")) {
            assertThatThrownBy(() -> Issuer.newUser(dir, name))
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContaining("name");
        }
        Issuer.newUser(dir, "ann");
        assertThatThrownBy(() -> Issuer.newUser(dir, "ann")).hasMessageContaining("already exists");
        assertThatThrownBy(() -> Issuer.newUser(dir.resolve("typo"), "bob")).hasMessageContaining("no node folder");
        Files.move(dir.resolve("authority"), dir.resolve("safe"));
        assertThatThrownBy(() -> Issuer.newUser(dir, "bob")).hasMessageContaining("Put it back");
    }

    /** Who a node takes the holder of a folder for, who says that they are the night. */
    private Caller seen(String folder) throws Exception {
        trust().checkClientTrusted(chain(folder), "EC");
        return Credentials.load(dir).callerOf(chain(folder)[0], "night");
    }

    private CertificateTrust trust() throws Exception {
        return new CertificateTrust(PemFolder.papers(dir.resolve("node")).authorities, Bearer.CLIENT, Bearer.NODE);
    }

    private X509Certificate[] chain(String folder) throws Exception {
        return new X509Certificate[] {PemFolder.papers(dir.resolve(folder)).certificate()};
    }
}
