package dev.knotwork.web;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_MOVED_TEMP;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.knotwork.KnotworkException;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Viewer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The HTTP server for the page, the metrics and the health check. */
public final class Dashboard implements AutoCloseable {
    static {
        // The JDK's server takes its limits only this way. By default it has none.
        System.setProperty("jdk.httpserver.maxConnections", "1024");
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "60");
    }

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Gate gate;
    private final Routes routes;
    private final Revocations revocations;
    private final HttpServer server;
    private final URI page;

    Dashboard(Address address, Gate gate, ClusterQuestions source) throws IOException {
        this.gate = gate;
        routes = new Routes(source, threads);
        revocations = new Revocations(source, threads);
        server = gate.newServer();
        try {
            server.bind(new InetSocketAddress(address.host(), address.port()), 0);
        } catch (IOException e) {
            close();
            throw new KnotworkException(
                    "Cannot listen on " + address + " (" + e.getMessage() + "). Choose another place with --listen.",
                    e);
        }
        page = gate.page(new Address(address.host(), server.getAddress().getPort()));
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
    }

    /** On loopback it admits those who have the token. Anywhere else it needs a node's credentials, and speaks TLS. */
    public static Dashboard open(Address address, Credentials credentials, Token token, ClusterQuestions source)
            throws IOException {
        InetSocketAddress place = new InetSocketAddress(address.host(), address.port());
        if (!place.isUnresolved() && place.getAddress().isLoopbackAddress()) {
            return new Dashboard(address, new Gate.ByToken(token, address.host()), source);
        }
        if (!credentials.isNode()) {
            throw new KnotworkException("Serving on " + address + ", beyond loopback, needs a node's credentials."
                    + " Leave out --listen, or set " + Credentials.VARIABLE + " to the cluster's node folder.");
        }
        credentials.checkMayListen(address);
        return new Dashboard(address, new Gate.ByCertificate(credentials), source);
    }

    /** Where the page is, with the token if there is one. */
    public URI page() {
        return page;
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            answer(exchange).send(exchange);
        }
    }

    private Response answer(HttpExchange exchange) throws IOException {
        Optional<String> path = gate.admit(exchange);
        if (path.isEmpty()) {
            return Response.text(HTTP_FORBIDDEN, "Open the whole address that `knotwork web` printed when it started.");
        }
        Optional<Caller> caller = gate.caller(exchange);
        Optional<String> refusal =
                caller.filter(it -> it.kind() == Caller.Kind.USER).flatMap(revocations::refusal);
        if (refusal.isPresent()) {
            return Response.text(HTTP_FORBIDDEN, refusal.get());
        }
        if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
            exchange.getResponseHeaders().set("Allow", "GET, HEAD");
            return Response.text(HTTP_BAD_METHOD, "The dashboard is read-only.");
        }
        if (path.get().isEmpty()) {
            // The page names its files relative to a folder.
            exchange.getResponseHeaders()
                    .set("Location", exchange.getRequestURI().getRawPath() + "/");
            return Response.text(HTTP_MOVED_TEMP, "The page's address ends with a slash.");
        }
        return routes.get(
                path.get(),
                new Viewer(owner -> caller.map(it -> it.mayActFor(owner)).orElse(true)));
    }
}
