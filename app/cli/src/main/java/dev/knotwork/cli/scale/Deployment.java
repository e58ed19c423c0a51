package dev.knotwork.cli.scale;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A Kubernetes deployment of workers that are named after their pods, as a pod in its namespace sees it. */
final class Deployment {
    private static final Path ACCOUNT = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String NAME = "[a-z0-9][a-z0-9.-]*";

    private final HttpClient http;
    private final Path token;
    private final URI scale;
    private final URI pods;

    Deployment(HttpClient http, URI server, Path account, String name) throws IOException {
        if (!name.matches(NAME)) {
            throw new KnotworkException("--deployment takes a name of small letters, digits, dots and dashes.");
        }
        this.http = http;
        token = account.resolve("token");
        String namespace =
                "/namespaces/" + Files.readString(account.resolve("namespace")).strip();
        scale = server.resolve("/apis/apps/v1" + namespace + "/deployments/" + name + "/scale");
        pods = server.resolve("/api/v1" + namespace + "/pods/");
    }

    static Deployment besideThisPod(String name) {
        String host = System.getenv("KUBERNETES_SERVICE_HOST");
        if (host == null) {
            throw new KnotworkException("--deployment works only in a pod, with a service account.");
        }
        try {
            int port = Integer.parseInt(System.getenv().getOrDefault("KUBERNETES_SERVICE_PORT", "443"));
            HttpClient http = HttpClient.newBuilder()
                    .sslContext(trusting(ACCOUNT.resolve("ca.crt")))
                    .version(HttpClient.Version.HTTP_1_1)
                    .build();
            return new Deployment(http, new URI("https", null, host, port, null, null, null), ACCOUNT, name);
        } catch (IOException | GeneralSecurityException | URISyntaxException e) {
            throw new KnotworkException("Cannot use the service account in " + ACCOUNT + ": " + e, e);
        }
    }

    private static SSLContext trusting(Path authorities) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream pem = Files.newInputStream(authorities)) {
            for (Certificate one : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), one);
            }
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    /** Kubernetes removes pods that are not ready first, and then those that are marked as cheapest to lose. */
    void resize(Demand.Plan plan) throws IOException, InterruptedException {
        String now = require(send(HttpRequest.newBuilder(scale)));
        if (new ObjectMapper().readTree(now).at("/spec/replicas").asInt() == plan.workers()) {
            return;
        }
        // A mark that an earlier plan left on a pod counts for less than a new one.
        String cheapest = "{\"metadata\": {\"annotations\": {\"controller.kubernetes.io/pod-deletion-cost\": \"-%s\"}}}"
                .formatted(Instant.now().getEpochSecond() / 4);
        for (String pod : plan.present().subList(0, Math.max(0, plan.present().size() - plan.workers()))) {
            if (pod.matches(NAME)) {
                HttpResponse<String> reply = patch(pods.resolve(pod), cheapest);
                if (reply.statusCode() != HTTP_NOT_FOUND) {
                    var _ = require(reply);
                }
            }
        }
        var _ = require(patch(scale, "{\"spec\": {\"replicas\": " + plan.workers() + "}}"));
    }

    private HttpResponse<String> patch(URI object, String change) throws IOException, InterruptedException {
        return send(HttpRequest.newBuilder(object)
                .header("Content-Type", "application/merge-patch+json")
                .method("PATCH", BodyPublishers.ofString(change)));
    }

    /** The token is replaced every hour. */
    private HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        return http.send(
                request.header(
                                "Authorization",
                                "Bearer " + Files.readString(token).strip())
                        .timeout(PATIENCE)
                        .build(),
                BodyHandlers.ofString());
    }

    private static String require(HttpResponse<String> reply) throws IOException {
        if (reply.statusCode() != HTTP_OK) {
            throw new IOException(reply.uri() + " answered " + reply.statusCode() + ": "
                    + reply.body().strip());
        }
        return reply.body();
    }
}
