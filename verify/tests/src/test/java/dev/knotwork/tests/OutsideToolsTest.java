package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.net.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OpenSSL, curl and Prometheus against a real cluster's certificates and its page, which is served over TLS. */
class OutsideToolsTest {
    private static TestCluster cluster;
    private static PortLease ports;
    private static Command web;
    private static Path secrets;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=3");
        secrets = cluster.local().credentials().path();
        ports = PortLease.take();
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put(Credentials.VARIABLE, secrets.resolve("node").toString());
        web = Command.knotwork(environment, "web", "--listen", "0.0.0.0:" + ports.first());
    }

    @AfterAll
    static void stop() throws IOException {
        web.close();
        ports.close();
        cluster.close();
    }

    @Test
    void theCertificatesPassOpenSslsStrictCheck() throws Exception {
        assumeInstalled("openssl");
        Path node = secrets.resolve("node/cert.pem");

        assertThat(tool("openssl", "verify", "-x509_strict", "-CAfile", client("ca"), node, client("cert"))
                        .output()
                        .lines())
                .hasSize(2)
                .allMatch(line -> line.endsWith("OK"));
    }

    @Test
    void thePageIsServedToThoseWithACertificate() throws Exception {
        assumeInstalled("curl");
        String page = "https://knotwork-node:" + ports.first() + "/";
        Object[] curl = {"curl", "-sS", "--noproxy", "*", "--cacert", client("ca"), "--connect-to", "::127.0.0.1:"};
        Object[] certificate = {"--cert", client("cert"), "--key", client("key")};

        await().atMost(Command.LIMIT)
                .until(() -> tool(curl, certificate, page + "health").out().equals("healthy\n"));
        assertThat(tool(curl, certificate, page).output()).contains("<title>Knotwork</title>");
        assertThat(tool(curl, page).status()).isNotZero();
    }

    @Test
    void prometheusScrapesIt(@TempDir Path dir) throws Exception {
        assumeInstalled("prometheus");
        String server = "127.0.0.1:" + (ports.first() + 1);
        Path config = Files.writeString(dir.resolve("prometheus.yml"), """
                scrape_configs:
                  - job_name: knotwork
                    scrape_interval: 2s
                    scheme: https
                    tls_config: {ca_file: '%s', cert_file: '%s', key_file: '%s', server_name: knotwork-node}
                    static_configs: [{targets: ['127.0.0.1:%d']}]
                """.formatted(
                        client("ca"), client("cert"), client("key"), ports.first()));

        try (Command _ = Command.start(
                Map.of(),
                "prometheus",
                "--config.file=" + config,
                "--storage.tsdb.path=" + dir.resolve("data"),
                "--web.listen-address=" + server)) {
            await().atMost(Command.LIMIT)
                    .pollInterval(Duration.ofSeconds(1))
                    .untilAsserted(() -> assertThat(
                                    tool("promtool", "query", "instant", "http://" + server, "knotwork_worker_slots")
                                            .out())
                            .contains("worker=\"worker-1\"", "=> 3 @"));
        }
    }

    private static Path client(String name) {
        return secrets.resolve("client/" + name + ".pem");
    }

    private static Command.Result tool(Object... words) throws IOException, InterruptedException {
        return Command.start(Map.of(), words).await();
    }

    private static void assumeInstalled(String program) throws IOException, InterruptedException {
        assumeTrue(tool("sh", "-c", "command -v " + program).status() == 0, program + " is not installed");
    }
}
