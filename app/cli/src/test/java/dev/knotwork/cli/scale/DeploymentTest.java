package dev.knotwork.cli.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a stand-in that has three replicas. {@code verify/deploy/kubernetes} uses a real server. */
class DeploymentTest {
    private static final String SCALE = "/apis/apps/v1/namespaces/risk/deployments/w/scale";

    @TempDir
    Path account;

    private final List<String> patches = new CopyOnWriteArrayList<>();
    private final HttpClient http = HttpClient.newHttpClient();
    private HttpServer server;
    private Deployment deployment;

    @BeforeEach
    void start() throws IOException {
        Files.writeString(account.resolve("namespace"), "risk");
        Files.writeString(account.resolve("token"), "good");
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);
        server.start();
        deployment = new Deployment(
                http, URI.create("http://127.0.0.1:" + server.getAddress().getPort()), account, "w");
    }

    @AfterEach
    void stop() {
        server.stop(0);
        http.shutdownNow();
    }

    @Test
    void theRightSizeIsLeftAlone() throws Exception {
        deployment.resize(new Demand.Plan(3, List.of("w-a")));

        assertThat(patches).isEmpty();
    }

    @Test
    void thePodsThatCanBeSparedAreMarkedBeforeItShrinks() throws Exception {
        deployment.resize(new Demand.Plan(1, List.of("w-gone", "w:@", "w-idle", "w-busy")));

        assertThat(patches).hasSize(3);
        assertThat(patches.get(1))
                .startsWith("/api/v1/namespaces/risk/pods/w-idle ")
                .contains("pod-deletion-cost");
        assertThat(patches.getLast()).isEqualTo(SCALE + " {\"spec\": {\"replicas\": 1}}");
    }

    @Test
    void aRefusalIsPassedOn() throws Exception {
        Files.writeString(account.resolve("token"), "old");

        assertThatThrownBy(() -> deployment.resize(new Demand.Plan(5, List.of())))
                .hasMessageContaining("answered 401");
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (exchange.getRequestMethod().equals("PATCH")) {
                patches.add(path + " " + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            }
            boolean known = "Bearer good".equals(exchange.getRequestHeaders().getFirst("Authorization"));
            byte[] body = "{\"spec\": {\"replicas\": 3}}".getBytes(UTF_8);
            exchange.sendResponseHeaders(!known ? 401 : path.endsWith("gone") ? 404 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
