package dev.knotwork.web;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Viewer;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What an admitted caller gets at each path. */
final class Routes {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern RUN = Pattern.compile("/runs/(\\p{XDigit}{1,16})");
    private static final Pattern ASSET = Pattern.compile("/([a-z]+\\.(html|css|js|svg))");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    /** @param millis when the status arrived. The page works out rates from it. */
    record Overview(Health health, long millis, @Nullable Status status, List<Status.Run> runs) {
        /** The cluster answered whoever runs this server, who may be an operator. */
        Overview seenBy(Viewer viewer) {
            return new Overview(
                    health,
                    millis,
                    status == null ? null : viewer.see(status),
                    runs.stream().map(viewer::see).toList());
        }
    }

    private final QueryCache<Overview> overviews;
    private final QueryCache<RunSummary> summaries;

    Routes(ClusterQuestions source, Executor executor) {
        overviews = new QueryCache<>(_ -> ask(source), executor);
        summaries = new QueryCache<>(source::run, executor);
    }

    Response get(String path, Viewer viewer) throws IOException {
        Matcher run = RUN.matcher(path);
        return switch (path) {
            case "/" -> asset("/index.html");
            case "/overview" -> json(overview().seenBy(viewer));
            case "/health" -> health(overview().health());
            case "/metrics" -> {
                Overview overview = overview().seenBy(viewer);
                yield Metrics.of(overview.health(), overview.status());
            }
            default -> run.matches() ? summary(run.group(1), viewer) : asset(path);
        };
    }

    private static Overview ask(ClusterQuestions source) {
        List<Status.Run> runs = source.runs();
        Status status = source.status();
        return new Overview(Health.of(status), System.currentTimeMillis(), status, runs);
    }

    private Overview overview() {
        QueryCache.Sight<Overview> sight = overviews.look("");
        return sight.value() != null
                ? sight.value()
                : new Overview(Health.unanswered(sight.failure()), 0, null, List.of());
    }

    private Response summary(String run, Viewer viewer) throws IOException {
        QueryCache.Sight<RunSummary> sight = summaries.look(run);
        return sight.value() != null
                ? json(viewer.see(sight.value()))
                : Response.text(HTTP_UNAVAILABLE, sight.failure());
    }

    private static Response health(Health health) {
        return Response.text(health.level() == Health.Level.HEALTHY ? HTTP_OK : HTTP_UNAVAILABLE, health.text());
    }

    private static Response json(Object value) throws IOException {
        return new Response(HTTP_OK, "application/json", JSON.writeValueAsBytes(value));
    }

    private static Response asset(String path) throws IOException {
        Matcher name = ASSET.matcher(path);
        try (InputStream in = name.matches() ? Routes.class.getResourceAsStream(name.group(1)) : null) {
            return in == null
                    ? Response.text(HTTP_NOT_FOUND, "There is nothing here. Try /, /health or /metrics.")
                    : new Response(HTTP_OK, TYPES.get(name.group(2)) + "; charset=utf-8", in.readAllBytes());
        }
    }
}
