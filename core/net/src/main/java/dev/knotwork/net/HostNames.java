package dev.knotwork.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Looks host names up, on threads of its own, since that can block for many seconds. */
final class HostNames {
    /** After this long, a name that has been looked up before is taken to have the addresses that it had. */
    private static final long PATIENCE_MILLIS = 200;

    /** Far more than a cluster has. A name beyond these is simply not remembered. */
    private static final int MOST_KNOWN = 4096;

    private static final Executor RESOLVERS = Sockets.pool("knotwork-resolver", 8);
    private static final Map<String, List<InetAddress>> KNOWN = new ConcurrentHashMap<>();

    private HostNames() {}

    /** All the addresses of a host, or those that it last had if the look-up fails. */
    static CompletableFuture<List<InetAddress>> lookUp(String host) {
        List<InetAddress> known = KNOWN.get(host);
        var fresh = CompletableFuture.completedFuture(host).thenApplyAsync(HostNames::ask, RESOLVERS);
        // The copy keeps the look-up alive, so that the next dial has its answer.
        return known == null ? fresh : fresh.copy().completeOnTimeout(known, PATIENCE_MILLIS, MILLISECONDS);
    }

    private static List<InetAddress> ask(String host) {
        try {
            List<InetAddress> all = List.of(InetAddress.getAllByName(host));
            boolean isLiteral = all.getFirst().getHostAddress().equals(host);
            if (!isLiteral && (KNOWN.size() < MOST_KNOWN || KNOWN.containsKey(host))) {
                KNOWN.put(host, all);
            }
            return all;
        } catch (UnknownHostException e) {
            return KNOWN.getOrDefault(host, List.of());
        }
    }
}
