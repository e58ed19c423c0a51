package dev.knotwork.net;

import static dev.knotwork.net.Rotation.Step.DROP;
import static dev.knotwork.net.Rotation.Step.ISSUE;
import static dev.knotwork.net.Rotation.Step.TRUST;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RotationTest {
    private static final Address LOOPBACK = new Address("127.0.0.1", 0);

    @TempDir
    Path dir;

    private Path secrets;

    @BeforeEach
    void create() {
        secrets = dir.resolve("secrets");
        Credentials.create(secrets);
        Issuer.newUser(secrets, "ann");
    }

    @Test
    void theFoldersOfNeighbouringStepsAcceptEachOtherAndTheLastShutsOutTheFirst() throws Exception {
        List<Papers> first = all();
        String serial = Credentials.load(secrets.resolve("users/ann")).holder().proof();
        List<Papers> before = first;
        for (Rotation.Step step : List.of(TRUST, TRUST, ISSUE, ISSUE, TRUST, DROP)) {
            assertThat(Rotation.take(secrets, step)).hasSize(4);
            List<Papers> after = all();
            requireAccepted(before, after);
            requireAccepted(after, before);
            before = after;
        }

        Authorities last = before.getFirst().authorities;
        assertThat(first)
                .allSatisfy(old -> assertThatThrownBy(() -> last.vouchFor(old.chain, "it"))
                        .hasMessageContaining("another cluster"));
        assertThat(Credentials.load(secrets.resolve("users/ann")).holder().proof())
                .isEqualTo(serial);
        assertThat(last.vouchFor(PemFolder.papers(Issuer.newUser(secrets, "bob").folder()).chain, "it"))
                .hasSize(2);
        try (var left = Files.list(secrets)) {
            assertThat(left.map(path -> path.getFileName().toString()))
                    .containsExactlyInAnyOrder("node", "worker", "client", "users", "authority");
        }
    }

    @Test
    void theSharedFolderKeepsTheProofThatARevocationMaySpare() {
        String proof = Credentials.load(secrets.resolve("client")).holder().proof();
        List.of(TRUST, ISSUE, DROP).forEach(step -> Rotation.take(secrets, step));
        assertThat(Credentials.load(secrets.resolve("client")).holder().proof()).isEqualTo(proof);
    }

    @Test
    void anAuthorityThatWasDroppedIsNotTrustedAgain() throws Exception {
        Path offline = Files.move(secrets.resolve("authority"), dir.resolve("offline"));
        List.of(TRUST, ISSUE, DROP).forEach(step -> Rotation.take(secrets, step));
        var before = PemFolder.Texts.in(secrets.resolve("node"));
        Files.move(secrets.resolve("authority"), dir.resolve("new"));
        Files.move(offline, secrets.resolve("authority"));
        assertThatThrownBy(() -> Issuer.newUser(secrets, "bob")).hasMessageContaining("A rotation has replaced it");
        assertThat(PemFolder.Texts.in(secrets.resolve("node"))).isEqualTo(before);
    }

    @Test
    void stepsOutOfTurnChangeNothing() throws Exception {
        var before = PemFolder.Texts.in(secrets.resolve("node"));
        assertThatThrownBy(() -> Rotation.take(secrets, ISSUE)).hasMessageContaining("--rotate trust");
        assertThatThrownBy(() -> Rotation.take(secrets, DROP)).hasMessageContaining("--rotate trust");
        assertThat(PemFolder.Texts.in(secrets.resolve("node"))).isEqualTo(before);

        Rotation.take(secrets, TRUST);
        assertThatThrownBy(() -> Rotation.take(secrets, DROP)).hasMessageContaining("--rotate issue");
        assertThatThrownBy(() -> Rotation.take(dir, TRUST)).hasMessageContaining("no node folder");
    }

    @Test
    void theUsersKeyMayBeLostAndNoUsersKeyCanMakeANodeMeanwhile() throws Exception {
        Papers lost = PemFolder.papers(Files.move(secrets.resolve("authority"), dir.resolve("lost")));
        Rotation.take(secrets, TRUST);
        Rotation.take(secrets, ISSUE);

        Authorities trusted = all().getFirst().authorities;
        for (Papers kept : List.of(lost, PemFolder.papers(secrets.resolve("authority")))) {
            var made = PemFolder.parse(new Authority(kept.certificate(), kept.key)
                    .issue(Bearer.NODE, "node", Authority.newKeys().getPublic()));
            assertThatThrownBy(() -> trusted.vouchFor(made, "it")).hasMessageContaining("an authority for nodes");
        }
        requireAccepted(all(), all());
    }

    @Test
    void runningProcessesFollowTheStepsAndCloseTheLinksOfTheOldAuthority() throws Exception {
        Credentials node = Credentials.load(secrets);
        Credentials ann = Credentials.load(secrets.resolve("users/ann"));
        Semaphore changes = new Semaphore(0);
        node.onChange(changes::release);
        ann.onChange(changes::release);
        try (Probe hub = new Probe("hub", node);
                Probe caller = new Probe("caller", ann);
                Listener port = Listener.open(LOOPBACK, node, Map.of(Hello.HUB, hub.loop))) {
            Link old = caller.open(port.address(), Node.CLIENT);
            int first = node.certified().authority();
            Rotation.take(secrets, TRUST);
            Rotation.take(secrets, ISSUE);
            while (node.certified().authority() == first || !isCurrent(ann)) {
                changes.acquire();
            }
            caller.open(port.address(), Node.CLIENT);
            Rotation.take(secrets, DROP);

            assertThat(caller.next(Closed.class).link()).isSameAs(old);
            caller.open(port.address(), Node.CLIENT);
            assertThat(hub.next(Opened.class).link().hello().caller().user()).isEqualTo("ann");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"node", "worker"})
    void whicheverEndDropsTheAuthorityFirstAHubDoesNotTakeItsWorkerForDead(String late) throws Exception {
        Rotation.take(secrets, TRUST);
        PemFolder.write(dir.resolve(late), PemFolder.papers(secrets.resolve(late)));
        Credentials node = Credentials.load((late.equals("node") ? dir : secrets).resolve("node"));
        Credentials own = Credentials.load((late.equals("worker") ? dir : secrets).resolve("worker"));
        try (Probe hub = new Probe("hub", node);
                Probe worker = new Probe("worker", own);
                Listener port = Listener.open(LOOPBACK, node, Map.of(Hello.HUB, hub.loop))) {
            worker.open(port.address(), new Hello(Hello.Role.WORKER, "w", Hello.HUB));
            hub.next(Opened.class);
            Rotation.take(secrets, ISSUE);
            Rotation.take(secrets, DROP);

            assertThat(hub.next(Probe.Received.class).message()).isInstanceOf(NodeMessage.Leaving.class);
            hub.next(Closed.class);
        }
    }

    @Test
    void filesThatAreHalfCopiedOrUnsoundAreNotTakenUp() throws Exception {
        Path held = dir.resolve("held");
        PemFolder.write(held, PemFolder.papers(secrets.resolve("node")));
        Renewal renewal = new Renewal(held);
        Papers first = renewal.current();
        Rotation.take(secrets, TRUST);
        Rotation.take(secrets, ISSUE);

        for (String file : List.of("node/cert.pem", "node/node-ca.pem", "worker/key.pem", "worker/cert.pem")) {
            assertThat(after(renewal, held, file)).isSameAs(first);
        }
        Files.writeString(held.resolve("cert.pem"), "-----BEGIN CERTIFICATE-----\nMIIB");
        assertThat(after(renewal, held, "node/key.pem")).isSameAs(first);
        assertThat(after(renewal, held, "node/cert.pem").chain).isEqualTo(all().getFirst().chain);
    }

    @Test
    void aListOfAuthoritiesThatEndsInTheMiddleOfOneIsNotTakenUp() throws Exception {
        Path held = secrets.resolve("node");
        Renewal renewal = new Renewal(held);
        Papers first = renewal.current();
        String whole = Files.readString(held.resolve("ca.pem"));
        Files.writeString(held.resolve("ca.pem"), whole.substring(0, whole.length() - 200));
        renewal.look();
        renewal.look();

        assertThat(renewal.current()).isSameAs(first);
        assertThatThrownBy(() -> Credentials.load(held)).hasMessageContaining("ca.pem is cut short");
    }

    private Papers after(Renewal renewal, Path held, String file) throws Exception {
        Files.copy(secrets.resolve(file), held.resolve(Path.of(file).getFileName()), REPLACE_EXISTING);
        renewal.look();
        renewal.look();
        return renewal.current();
    }

    private static boolean isCurrent(Credentials credentials) throws Exception {
        return List.of(credentials.keyManager().getCertificateChain(""))
                .equals(PemFolder.papers(credentials.path()).chain);
    }

    /** The node's come first. */
    private List<Papers> all() throws Exception {
        List<Papers> all = new ArrayList<>();
        for (String folder : List.of("node", "worker", "client", "users/ann")) {
            all.add(PemFolder.papers(secrets.resolve(folder)));
        }
        return all;
    }

    private static void requireAccepted(List<Papers> judges, List<Papers> shown) throws CertificateException {
        for (Papers one : shown) {
            one.requireSound("it");
            for (Papers judge : one.bearer == Bearer.CLIENT ? judges.subList(0, 1) : judges) {
                assertThat(judge.authorities.vouchFor(one.chain, "it")).hasSize(2);
            }
        }
    }
}
