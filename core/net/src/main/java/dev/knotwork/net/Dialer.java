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
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Opens one link from the calling end: the host's name, TCP, TLS, the Hello, and the answer to it. */
final class Dialer implements SocketEvents {
    private static final long RESOLVE_NANOS = 2_000_000_000L;

    /** For a host that took the connection and says nothing. A busy node answers at once, so it is frozen. */
    private static final long FIRST_WORD_NANOS = 3_000_000_000L;

    /** For a node that has begun to answer, and so is alive, but may have hundreds of handshakes on its hands. */
    private static final long HANDSHAKE_NANOS = 15_000_000_000L;

    /** Looking a name up can block for many seconds, which a loop must never do. */
    private static final Executor RESOLVERS = Sockets.pool("knotwork-resolver", 8);

    private final SocketLoop loop;
    private final SocketLink link;
    private final Address address;
    private final Frames incoming = new Frames(this::answered);

    private @Nullable SocketChannel channel;
    private @Nullable SslHandler tls;
    private @Nullable Handoff handoff;
    private volatile long deadline;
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
        var unused = CompletableFuture.completedFuture(address)
                .thenApplyAsync(this::resolve, RESOLVERS)
                .thenAcceptAsync(this::prepare, Sockets.CALLERS_HANDSHAKERS)
                .exceptionally(failure -> {
                    loop.execute(() -> failed(failure));
                    return null;
                });
    }

    private InetSocketAddress resolve(Address name) {
        InetSocketAddress resolved = new InetSocketAddress(name.host(), name.port());
        // The wait for a busy loop's next turn is no fault of the server's.
        deadline = Long.MAX_VALUE;
        return resolved;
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
        if (!welcomed && !link.isClosed() && loop.attentive() >= deadline) {
            link.abort(connected ? address + " does not answer" : "cannot reach " + address + ": timed out");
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
            // A hub is the only server that dials.
            EventLoop apart =
                    link.hello().role() == Hello.Role.HUB ? SocketThreads.forPeer(resolved.getAddress()) : null;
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
        connected = true;
        Objects.requireNonNull(channel).flush(); // The handshake's first message is waiting.
        link.reached();
        deadline = loop.attentive() + FIRST_WORD_NANOS;
    }

    @Override
    public void heard() {
        if (!heard) {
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
            Trust.require(Bearer.ofPeer(Objects.requireNonNull(tls)), Bearer.toAnswer(link.hello()));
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
            while (bytes.isReadable() && !welcomed && !link.isClosed()) {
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
            link.open();
        }
    }

    @Override
    public void disconnected() {
        link.abort(address + " closed the connection during the handshake");
    }

    @Override
    public void failed(Throwable failure) {
        if (failure instanceof Error) {
            loop.fail(failure);
        } else {
            link.abort(explain(failure));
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
            rejected |= cause instanceof SSLHandshakeException && detail.contains("certificate");
            if (cause instanceof CertificateException) {
                rejected = true;
                break;
            }
        }
        if (!rejected) {
            return "cannot reach " + address + ": " + detail;
        }
        return Link.REFUSED + "the credentials in " + loop.credentials().path() + " do not fit " + address + " ("
                + detail + "). Set " + Credentials.VARIABLE + " to the folder that came from that cluster's operator.";
    }
}
