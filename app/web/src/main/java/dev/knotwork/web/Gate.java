package dev.knotwork.web;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Caller;
import java.io.IOException;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;

/** Decides who may look. */
sealed interface Gate {
    HttpServer newServer() throws IOException;

    URI page(Address address);

    /** The path that a request asks for, unless it is refused. It is empty for the token with no slash after it. */
    Optional<String> admit(HttpExchange exchange);

    /** Who sent a request, if it came with a certificate. */
    default Optional<Caller> caller(HttpExchange exchange) throws IOException {
        return Optional.empty();
    }

    /**
     * For loopback. The token starts the path, or is a bearer token. It is never a cookie, which a browser would also
     * send to the other ports of the machine.
     */
    record ByToken(Token token, String host) implements Gate {
        private static final String BEARER = "Bearer ";

        @Override
        public HttpServer newServer() throws IOException {
            return HttpServer.create();
        }

        @Override
        public URI page(Address address) {
            return URI.create("http://" + address + "/" + token.text() + "/");
        }

        @Override
        public Optional<String> admit(HttpExchange exchange) {
            if (!isOwnName(header(exchange, "Host"))) {
                return Optional.empty();
            }
            String path = exchange.getRequestURI().getRawPath();
            int end = (path + "/").indexOf('/', 1);
            if (end > 0 && token.matches(path.substring(1, end))) {
                return Optional.of(path.substring(end));
            }
            String authorization = header(exchange, "Authorization");
            return authorization.startsWith(BEARER) && token.matches(authorization.substring(BEARER.length()))
                    ? Optional.of(path)
                    : Optional.empty();
        }

        /** A site that points its own name at loopback still sends that name. Any port will do, for a tunnel's sake. */
        private boolean isOwnName(String authority) {
            return List.of(host.toLowerCase(Locale.ROOT), "localhost", "127.0.0.1", "[::1]")
                    .contains(authority.replaceFirst(":\\d+$", "").toLowerCase(Locale.ROOT));
        }

        private static String header(HttpExchange exchange, String name) {
            return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
        }
    }

    /** The cluster's own rule: no handshake without one of its certificates. */
    record ByCertificate(Credentials credentials) implements Gate {
        @Override
        public HttpServer newServer() throws IOException {
            HttpsServer server = HttpsServer.create();
            server.setHttpsConfigurator(new HttpsConfigurator(credentials.sslContext()) {
                @Override
                public void configure(HttpsParameters connection) {
                    SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                    parameters.setProtocols(new String[] {"TLSv1.3"});
                    parameters.setNeedClientAuth(true);
                    connection.setSSLParameters(parameters);
                }
            });
            return server;
        }

        @Override
        public URI page(Address address) {
            return URI.create("https://" + address + "/");
        }

        @Override
        public Optional<String> admit(HttpExchange exchange) {
            return Optional.of(exchange.getRequestURI().getRawPath());
        }

        @Override
        public Optional<Caller> caller(HttpExchange exchange) throws IOException {
            SSLSession session = ((HttpsExchange) exchange).getSSLSession();
            credentials.requireTrusted(session);
            var shown = (X509Certificate) session.getPeerCertificates()[0];
            return Optional.of(credentials.callerOf(shown, ""));
        }
    }
}
