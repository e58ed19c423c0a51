package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Opens one link from the calling end: the host's name, TCP, TLS, the Hello, and the answer to it. */
final class Dialer implements SocketEvents {
    /** A resolver waits 5 seconds for each name server that is silent, and has up to three. */
    private static final long RESOLVE_NANOS = 16_000_000_000L;

    /** For a host that took the connection and says nothing. A busy node answers at once, so it is frozen. */
    private static final long FIRST_WORD_NANOS = 3_000_000_000L;

    /** For a node that has begun to answer, and so is alive, but may have hundreds of handshakes on its hands. */
    private static final long HANDSHAKE_NANOS = 15_000_000_000L;

    private final SocketLoop loop;
    private final SocketLink link;
    private final Address address;
    private final Frames incoming = new Frames(this::answered);

    private @Nullable SocketChannel channel;
    private @Nullable SslHandler tls;
    private @Nullable Handoff handoff;
    private volatile long deadline;
    private volatile List<InetAddress> untried = List.of();

    /** It has taken this one's place, with the next address. */
    private @Nullable Dialer next;

    private String firstReason = "";
    private boolean connected;
    private boolean heard;
    private boolean welcomed;

    Dialer(SocketLoop loop, SocketLink link, Address address) {
        this.loop = loop;
        this.link = link;
        this.address = address;
        deadline = loop.attentive() + RESOLVE_NANOS;
    }

    void start() {
        attempt(HostNames.lookUp(address.host()));
    }

    private void attempt(CompletableFuture<List<InetAddress>> hosts) {
        var unused = hosts.thenApply(this::takeFirst)
                .thenAcceptAsync(this::prepare, Sockets.CALLERS_HANDSHAKERS)
                .exceptionally(failure -> {
                    loop.execute(() -> failed(failure));
                    return null;
                });
    }

    private InetSocketAddress takeFirst(List<InetAddress> hosts) {
        // The wait for a busy loop's next turn is no fault of the server's.
        deadline = Long.MAX_VALUE;
        if (hosts.isEmpty()) {
            return InetSocketAddress.createUnresolved(address.host(), address.port());
        }
        untried = hosts.subList(1, hosts.size());
        return new InetSocketAddress(hosts.getFirst(), address.port());
    }

    /** Goes on with the name's next address if nothing has answered at this one, and otherwise ends the link. */
    private void giveUp(String reason) {
        if (next != null) {
            return;
        }
        if (heard || untried.isEmpty() || link.isClosed()) {
            link.abort(heard || firstReason.isEmpty() ? reason : firstReason);
            return;
        }
        Dialer another = new Dialer(loop, link, address);
        another.firstReason = firstReason.isEmpty() ? reason : firstReason;
        next = another;
        if (channel != null) {
            Sockets.abort(channel);
        }
        another.attempt(CompletableFuture.completedFuture(untried));
    }

    /** Beginning a handshake makes a key, which is too slow for the loop. */
    private void prepare(InetSocketAddress resolved) {
        SslHandler handler = Sockets.tls(loop.tls(), true);
        try {
            handler.engine().beginHandshake();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
        loop.execute(() -> {
            tls = handler;
            connect(resolved);
        });
    }

    /** Gives up if it is time to. Returns whether there is nothing left to do. */
    boolean sweep() {
        if (next != null) {
            return next.sweep();
        }
        if (!welcomed && !link.isClosed() && loop.attentive() >= deadline) {
            String what = channel == null ? "the look-up of its name timed out" : "timed out";
            giveUp(connected ? address + " does not answer" : "cannot reach " + address + ": " + what);
        }
        return welcomed || link.isClosed();
    }

    private void connect(InetSocketAddress resolved) {
        if (link.isClosed()) {
            return;
        }
        if (resolved.isUnresolved()) {
            link.abort("cannot reach " + address + ": the host name is unknown");
            return;
        }
        try {
            SocketChannel socket = Sockets.newSocket();
            // A hub's loop and a worker's each bound the rate of their machine.
            Hello.Role role = link.hello().role();
            EventLoop apart = role == Hello.Role.HUB || role == Hello.Role.WORKER
                    ? SocketThreads.forPeer(resolved.getAddress())
                    : null;
            loop.register(socket, apart)
                    .addListener(registered -> loop.onThread(() -> {
                        if (registered.isSuccess()) {
                            connect(socket, resolved);
                        } else {
                            failed(registered.cause());
                        }
                    }));
        } catch (RuntimeException e) {
            failed(e);
        }
    }

    private void connect(SocketChannel socket, InetSocketAddress resolved) {
        if (link.isClosed()) {
            Sockets.abort(socket);
            return;
        }
        channel = socket;
        link.attach(socket);
        Sockets.configure(socket);
        handoff = new Handoff(loop, socket);
        handoff.passTo(this);
        socket.pipeline().addLast(tls, handoff);
        deadline = loop.attentive() + FailureTimes.CONNECT_NANOS;
        link.dialled();
        socket.connect(resolved).addListener(done -> {
            if (!done.isSuccess()) {
                loop.onThread(() -> failed(done.cause()));
            }
        });
    }

    @Override
    public void connected() {
        if (next != null) {
            return;
        }
        connected = true;
        Objects.requireNonNull(channel).flush(); // The handshake's first message is waiting.
        link.reached();
        deadline = loop.attentive() + FIRST_WORD_NANOS;
    }

    @Override
    public void heard() {
        if (!heard && next == null) {
            heard = true;
            link.answered();
            deadline = loop.attentive() + HANDSHAKE_NANOS;
        }
    }

    @Override
    public void tlsEvent(Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                greet();
            } else {
                failed(handshake.cause());
            }
        }
    }

    private void greet() {
        try {
            CertificateTrust.require(Bearer.ofPeer(Objects.requireNonNull(tls)), Bearer.toAnswer(link.hello()));
        } catch (CertificateException e) {
            failed(e);
            return;
        }
        WireWriter frame = new WireWriter(Frames.HEADER);
        Wire.writeHello(link.hello(), frame);
        Frames.send(Objects.requireNonNull(channel), frame, 0);
    }

    /** Takes the answer a byte at a time, so that whatever follows it is left for the link. */
    @Override
    public void read(ByteBuf bytes) {
        try {
            while (bytes.isReadable() && next == null && !welcomed && !link.isClosed()) {
                incoming.feed(bytes.readRetainedSlice(1));
            }
            if (welcomed) {
                link.read(bytes.retain());
            }
        } finally {
            bytes.release();
        }
    }

    private void answered(long patience, byte[] bytes, int start, int end) {
        if (start < end) {
            link.abort(Link.REFUSED + address + " says: " + new String(bytes, start, end - start, UTF_8));
        } else if (handoff != null) {
            welcomed = true;
            handoff.passTo(link);
            link.speak((int) patience);
            link.open();
        }
    }

    @Override
    public void disconnected() {
        giveUp(ownFlawOr(address + " closed the connection during the handshake"));
    }

    @Override
    public void failed(Throwable failure) {
        if (failure instanceof Error) {
            loop.fail(failure);
        } else {
            giveUp(explain(failure));
        }
    }

    private String explain(Throwable failure) {
        String detail = failure.toString();
        boolean rejected = false;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof NotSslRecordException) {
                return address + " is not a Knotwork node. Check the port.";
            }
            if (cause.getMessage() != null) {
                detail = cause.getMessage();
            }
            rejected |= cause instanceof SSLHandshakeException && detail.matches(".*(certificate|handshake_failure).*");
            if (cause instanceof CertificateExpiredException || cause instanceof CertificateNotYetValidException) {
                return ownFlawOr(Link.REFUSED + address + " is not trusted, since " + detail
                        + ". Have its operator renew that, or check this machine's clock.");
            }
            if (cause instanceof CertificateException) {
                rejected = true;
                break;
            }
        }
        if (!rejected) {
            return ownFlawOr("cannot reach " + address + ": " + detail);
        }
        return ownFlawOr(Link.REFUSED + "the credentials in "
                + loop.credentials().path() + " do not fit " + address + " (" + detail + "). Set "
                + Credentials.VARIABLE + " to the folder that came from that cluster's operator.");
    }

    private String ownFlawOr(String reason) {
        return loop.credentials().flaw().map(flaw -> Link.REFUSED + flaw).orElse(reason);
    }
}
