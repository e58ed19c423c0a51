package dev.knotwork.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A store on loopback meets each request with the next of some faults, and takes it once there are none. */
@Timeout(240)
class S3PlaceTest {
    private static final int STALL = 0;

    private final Queue<Integer> faults = new ConcurrentLinkedQueue<>();
    private HttpServer store;

    @BeforeEach
    void start() throws IOException {
        store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        store.createContext("/", this::serve);
        store.start();
    }

    @AfterEach
    void stop() {
        store.stop(0);
    }

    private void serve(HttpExchange request) throws IOException {
        Integer fault = faults.poll();
        if (fault != null && fault == STALL) {
            return;
        }
        try (request) {
            var _ = request.getRequestBody().readAllBytes();
            byte[] error = "<Error><Code>Fault</Code></Error>".getBytes(UTF_8);
            request.sendResponseHeaders(fault == null ? 200 : fault, fault == null ? -1 : error.length);
            if (fault != null) {
                request.getResponseBody().write(error);
            }
        }
    }

    private S3Place place(Duration firstLimit) {
        String url = "http://127.0.0.1:" + store.getAddress().getPort();
        return new S3Place(
                "s3://firm/nightly",
                Map.of(
                        "AWS_ENDPOINT_URL",
                        url,
                        "AWS_REGION",
                        "none",
                        "AWS_ACCESS_KEY_ID",
                        "id",
                        "AWS_SECRET_ACCESS_KEY",
                        "key"),
                firstLimit);
    }

    @Test
    void anUploadThatIsNotReadIsRepeated() throws IOException {
        faults.add(STALL);
        try (S3Place place = place(Duration.ofSeconds(10))) {
            place.write("shards/piece", new byte[4 * Piece.BYTES]);
        }
        assertThat(faults).isEmpty();
    }

    @Test
    void aConflictAndASpellOfOverloadPass() throws IOException {
        faults.addAll(List.of(409, 503, 503, 503, 503));
        try (S3Place place = place(Duration.ofMinutes(1))) {
            assertThat(place.create("backups/1-0", new byte[1])).isTrue();
        }
        assertThat(faults).isEmpty();
    }

    @Test
    void aRefusalIsNotRepeatedAndAFullStoreIsToldApart() {
        faults.addAll(List.of(403, 507, 507, 507, 507));
        try (S3Place place = place(Duration.ofMinutes(1))) {
            assertThatThrownBy(() -> place.write("shards/piece", new byte[1])).hasMessageContaining("403");
            assertThatThrownBy(() -> place.write("shards/piece", new byte[1]))
                    .isInstanceOf(BackupPlace.Unwritten.class);
        }
    }
}
