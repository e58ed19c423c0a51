package dev.knotwork.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.net.Credentials;
import dev.knotwork.net.Issuer;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DashboardTest {
    static final Address ANY_PORT = new Address("127.0.0.1", 0);

    private static final List<String> PATHS =
            List.of("", "page.js", "overview", "metrics", "health", "runs/" + MadeUpCluster.NIGHTLY);

    private final MadeUpCluster cluster = new MadeUpCluster(3);
    private final Token token = Token.random();

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    private Path dir;

    private Credentials node;
    private Credentials client;

    @AutoClose
    private Dashboard dashboard;

    @BeforeEach
    void open() throws IOException {
        node = Credentials.create(dir.resolve("ours"));
        client = Credentials.load(dir.resolve("ours/client"));
        dashboard = Dashboard.open(ANY_PORT, client, token, cluster);
    }

    private HttpRequest.Builder at(String path) {
        return HttpRequest.newBuilder(dashboard.page().resolve(path));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private int code(HttpRequest.Builder request) throws Exception {
        return send(request).statusCode();
    }

    @Test
    void everyPathNeedsTheToken() throws Exception {
        String other = Token.random().text();
        for (String path : PATHS) {
            assertThat(code(at("/" + path))).isEqualTo(403);
            assertThat(code(at("/" + other + "/" + path))).isEqualTo(403);
            assertThat(code(at("/" + path).header("Authorization", "Bearer " + other)))
                    .isEqualTo(403);
        }
        assertThat(cluster.asked).hasValue(0);
        for (String path : PATHS) {
            assertThat(code(at(path))).isEqualTo(200);
            assertThat(code(at("/" + path).header("Authorization", "Bearer " + token.text())))
                    .isEqualTo(200);
        }
    }

    @Test
    void onlyLoopbacksOwnNamesAreServed() throws Exception {
        assertThat(code(at("").header("Host", "localhost:9000"))).isEqualTo(200);
        assertThat(code(at("").header("Host", "example.test"))).isEqualTo(403);
        assertThat(code(at("").header("Host", "localhost.example.test:80"))).isEqualTo(403);
    }

    @Test
    void itIsReadOnlyAndServesOnlyItsOwnFiles() throws Exception {
        assertThat(code(at("overview").POST(HttpRequest.BodyPublishers.noBody())))
                .isEqualTo(405);
        assertThat(code(at("health").HEAD())).isEqualTo(200);
        for (String path : List.of("Routes.class", "%2e%2e/web/page.js", "missing.js", "runs/xyz", "cancel/1")) {
            assertThat(code(at(path))).isEqualTo(404);
        }
    }

    @Test
    void beyondLoopbackItNeedsANodesCredentials() {
        assertThatThrownBy(() -> Dashboard.open(new Address("0.0.0.0", 0), client, token, cluster))
                .hasMessageContaining("needs a node's credentials");
    }

    @Test
    void overTlsOnlyTheClustersCertificatesGetIn() throws Exception {
        KeyManager stranger = Credentials.create(dir.resolve("theirs")).keyManager();
        try (Dashboard secure = new Dashboard(ANY_PORT, new Gate.ByCertificate(node), cluster)) {
            URI health = secure.page().resolve("health");

            assertThat(getShowing(health, client.keyManager())).isEqualTo("healthy\n");
            Credentials leaver = Credentials.load(
                    Issuer.newUser(dir.resolve("ours"), "leaver").folder());
            assertThat(getShowing(health, leaver.keyManager())).contains("revoked");
            assertThatThrownBy(() -> getShowing(health, stranger)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> getShowing(health)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void overTlsOnlyARunsUserAndOperatorsSeeItsArguments() throws Exception {
        cluster.longestCall = new Status.LongestCall("f", "Acme", MadeUpCluster.SMALL, 3);
        Path ours = dir.resolve("ours");
        Map<String, String> secrets = Map.of("runs/" + MadeUpCluster.SMALL, "Trade[id=207]", "overview", "Acme");
        Credentials owner = Credentials.load(Issuer.newUser(ours, "priya").folder());
        try (Dashboard secure = new Dashboard(ANY_PORT, new Gate.ByCertificate(node), cluster)) {
            for (Credentials viewer : List.of(node, owner, client, Credentials.load(ours.resolve("worker")))) {
                for (var secret : secrets.entrySet()) {
                    String text = getShowing(secure.page().resolve(secret.getKey()), viewer.keyManager());
                    assertThat(text).contains("whatif.jar");
                    assertThat(text.contains(secret.getValue()))
                            .as("%s at %s", viewer.path(), secret.getKey())
                            .isEqualTo(List.of(node, owner).contains(viewer));
                }
            }
            assertThat(getShowing(secure.page().resolve("overview"), owner.keyManager()))
                    .contains("credit.jar ...")
                    .doesNotContain("emea");
        }
    }

    private String getShowing(URI uri, KeyManager... certificate) throws Exception {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(certificate, new TrustManager[] {client.nodeTrustManager()}, null);
        try (HttpClient caller = HttpClient.newBuilder().sslContext(tls).build()) {
            return caller.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    @Test
    void aTakenPortIsExplained() {
        Address taken = new Address("127.0.0.1", dashboard.page().getPort());

        assertThatThrownBy(() -> Dashboard.open(taken, client, token, cluster)).hasMessageContaining("--listen");
    }

    @Test
    void aTokenFileIsPrivateAndLasts() throws IOException {
        Path file = dir.resolve("token");

        assertThat(Token.keptIn(file).text()).isEqualTo(Token.keptIn(file).text());
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        Files.writeString(file, "secret");
        assertThatThrownBy(() -> Token.keptIn(file)).hasMessageContaining("at least 32");
        assertThat(file).hasContent("secret");
    }

    @Test
    void metricsEscapeUsersTextAndSurviveTwoWorkersOfOneName() throws Exception {
        cluster.usersText = "\"} 1\nx\\";
        cluster.workers.add("grid-1");
        cluster.spread();
        cluster.coordinators.set(4, MadeUpCluster.coordinator(5, false, false, 0));

        String metrics = send(at("metrics")).body();

        assertThat(metrics.lines())
                .allMatch(line -> line.startsWith("# ") || line.startsWith("knotwork_"))
                .contains(
                        "knotwork_available 1.0",
                        "knotwork_healthy 0.0",
                        "knotwork_calls_refused_total{leader=\"coordinator-2\"} 7.0",
                        "knotwork_call_wait_seconds_bucket{leader=\"coordinator-2\",le=\"5.0\"} 99",
                        "knotwork_zone_holds_majority{zone=\"zone-1\"} 1.0",
                        "knotwork_zone_holds_majority{zone=\"zone-0\"} 0.0",
                        "knotwork_coordinator_voting{address=\"10.2.0.5:7400\"} 0.0",
                        "knotwork_worker_slots{worker=\"grid-1\"} 2.0",
                        "# TYPE knotwork_worker_executions_total counter");
        assertThat(metrics)
                .contains("user=\"priya\\\"} 1\\nx\\\\\"} 88.0")
                .doesNotContain("disk_free_bytes{address=\"10.2.0.5");
        assertThat(code(at("health"))).isEqualTo(503);
    }

    @Test
    void theManualNamesEveryMetric() throws Exception {
        cluster.spread();
        List<String> names = send(at("metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith("# TYPE "))
                .map(line -> line.split(" ", -1)[2].replace("knotwork_", "`") + "`")
                .toList();

        assertThat(Files.readString(Path.of("../../docs/monitoring.md"))).contains(names);
    }

    @Test
    void anOutageLeavesNoOldFiguresBehind() throws Exception {
        assertThat(send(at("metrics")).body()).contains("knotwork_workers 3.0");

        cluster.outage = "The cluster has no leader.";

        await().until(() -> code(at("health")) == 503);
        assertThat(send(at("health")).body()).isEqualTo("unavailable\nThe cluster has no leader.\n");
        assertThat(send(at("metrics")).body().lines().filter(line -> !line.startsWith("#")))
                .containsExactly("knotwork_available 0.0", "knotwork_healthy 0.0");
    }

    @Test
    void viewersShareOneQuestionAndDoNotHangWithIt() {
        AtomicInteger questions = new AtomicInteger();
        CompletableFuture<String> answer = new CompletableFuture<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            QueryCache<String> lookout = new QueryCache<>(_ -> questions.incrementAndGet() + answer.join(), threads);
            var first = CompletableFuture.supplyAsync(() -> lookout.look(""), threads);
            var second = lookout.look("");
            var both = List.of(first.join(), second);
            answer.complete("late");

            assertThat(both).allMatch(sight -> sight.failure().contains("has not answered"));
            assertThat(questions).hasValue(1);
            await().until(() -> lookout.look("").value() != null);
        }
    }
}
