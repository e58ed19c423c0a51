package dev.knotwork.net;

import static java.lang.System.Logger.Level.WARNING;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** The sockets that a listener has accepted but not yet admitted, limited in number and in time. It has no links. */
final class PendingHandshakes implements Endpoint {
    static final int CAPACITY = 1024;

    private static final long SWEEP_NANOS = 250_000_000;
    private static final long LOG_GAP_NANOS = 10_000_000_000L;

    private final Map<Integer, List<SocketLoop>> services;

    private record Share(SocketLoop loop, Hello.Role role) {}

    private final Map<Share, AtomicInteger> admitted = new HashMap<>();

    /** Both in order of arrival. */
    private final SequencedSet<Handshake> silent = new LinkedHashSet<>();

    private final SequencedSet<Handshake> speaking = new LinkedHashSet<>();

    private long nextSweep;
    private long nextLog;
    private long refusals;
    private String lastRefusal = "";

    PendingHandshakes(Map<Integer, List<SocketLoop>> services) {
        this.services = services;
    }

    boolean offers(int service) {
        return services.containsKey(service);
    }

    /** Chooses the loop for a socket, and counts the socket there until it closes. */
    SocketLoop assign(Channel channel, Hello hello) {
        Function<SocketLoop, AtomicInteger> count =
                loop -> admitted.computeIfAbsent(new Share(loop, hello.role()), _ -> new AtomicInteger());
        SocketLoop chosen = Collections.min(
                Objects.requireNonNull(services.get(hello.service())),
                Comparator.comparingInt(loop -> count.apply(loop).get()));
        AtomicInteger open = count.apply(chosen);
        open.incrementAndGet();
        channel.closeFuture().addListener(_ -> open.decrementAndGet());
        return chosen;
    }

    /** A full lobby drops its oldest, and the silent first, so that idle sockets cannot keep real callers out. */
    void enter(Handshake visitor) {
        if (silent.size() + speaking.size() >= CAPACITY) {
            (silent.size() > CAPACITY / 8 ? silent : speaking).getFirst().drop("too many sockets await admission");
        }
        silent.add(visitor);
    }

    void spoke(Handshake visitor) {
        silent.remove(visitor);
        speaking.add(visitor);
    }

    /** Returns whether it was still here. */
    boolean leave(Handshake visitor) {
        return silent.remove(visitor) || speaking.remove(visitor);
    }

    /** Notes a refusal for the log, which gets a line every few seconds at most, however many strangers knock. */
    void refused(String what) {
        refusals++;
        lastRefusal = what;
    }

    @Override
    public long tick(long now) {
        if (now >= nextSweep) {
            nextSweep = now + SWEEP_NANOS;
            List.copyOf(silent).forEach(Handshake::dropIfLate);
            List.copyOf(speaking).forEach(Handshake::dropIfLate);
        }
        if (refusals > 0 && now >= nextLog) {
            SocketLoop.log().log(WARNING, "Refused " + refusals + " connection(s), the last from " + lastRefusal);
            refusals = 0;
            nextLog = now + LOG_GAP_NANOS;
        }
        return nextSweep;
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void received(Link link, Message message) {}

    @Override
    public void closed(Link link, String reason) {}
}
