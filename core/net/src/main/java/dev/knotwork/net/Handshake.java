package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireException;
import dev.knotwork.protocol.WireReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/** An accepted socket, until it has passed TLS and said a Hello that its certificate allows. */
final class Handshake extends ChannelInboundHandlerAdapter {
    /** All that it may send before it is admitted. A real handshake and Hello take about 2 KB. */
    private static final int BYTE_LIMIT = 16 * 1024;

    private static final byte HANDSHAKE_RECORD = 22;
    private static final String SPOKE_TOO_SOON = "it spoke before it was welcomed";

    /** A busy caller may be slow even with its first byte. A full lobby drops the silent sooner. */
    private static final long HANDSHAKE_NANOS = 20_000_000_000L;

    private final PendingHandshakes lobby;
    private final SocketLoop loop;
    private final Channel channel;
    private final long arrived;
    private final Meter meter = new Meter();
    private final Frames incoming = new Frames(this::greeted);
    private int bytesRead;
    private boolean greeted;

    Handshake(PendingHandshakes lobby, SocketLoop loop, Channel channel) {
        this.lobby = lobby;
        this.loop = loop;
        this.channel = channel;
        arrived = loop.attentive();
        channel.pipeline().addLast(meter, this);
    }

    /**
     * Counts bytes before TLS sees them, and spends memory on TLS only when some have come.
     *
     * <p>The caller cannot tell a frozen node from one with a long queue of handshakes. But the answer to a handshake
     * always begins with the same byte, so that byte is sent at once, and left out when the rest is ready.
     */
    private final class Meter extends ChannelDuplexHandler {
        private boolean ahead;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf bytes = (ByteBuf) message;
            if (ahead && bytes.isReadable()) {
                ahead = false;
                bytes.skipBytes(1);
            }
            var unused = context.write(bytes, promise);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            boolean first = bytesRead == 0;
            bytesRead += bytes.readableBytes();
            if (bytesRead > BYTE_LIMIT) {
                bytes.release();
                drop("it sent too much before its Hello");
                return;
            }
            if (first) {
                lobby.spoke(Handshake.this);
                ahead = bytes.getByte(bytes.readerIndex()) == HANDSHAKE_RECORD;
                if (ahead) {
                    var unused = context.writeAndFlush(context.alloc().buffer(1).writeByte(HANDSHAKE_RECORD));
                }
                context.pipeline().addAfter(context.name(), null, Sockets.tls(loop.tls(), false));
            }
            context.fireChannelRead(bytes);
        }
    }

    void dropIfLate() {
        if (loop.attentive() - arrived > HANDSHAKE_NANOS) {
            drop("its handshake took too long");
        }
    }

    void drop(String reason) {
        if (lobby.leave(this)) {
            lobby.refused(channel.remoteAddress() + ": " + reason);
        }
        Sockets.abort(channel);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        incoming.feed((ByteBuf) bytes);
    }

    private void greeted(long patience, byte[] bytes, int start, int end) {
        if (greeted) {
            throw new WireException(SPOKE_TOO_SOON);
        }
        greeted = true;
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        Hello hello;
        try {
            loop.credentials().requireTrusted(tls.engine().getSession());
            hello = Wire.readHello(new WireReader(bytes, start, end));
        } catch (WireException | SSLException e) {
            refuse(String.valueOf(e.getMessage()));
            return;
        }

        X509Certificate shown = Bearer.certificateOf(tls);
        Bearer bearer = Bearer.of(shown);
        if (!bearer.mayActAs(Bearer.toSay(hello))) {
            refuse("a " + bearer + "'s credentials cannot join as a node. Give this node the " + Bearer.toSay(hello)
                    + " folder");
        } else if (hello.role() == Hello.Role.CLIENT && hello.service() != Hello.HUB) {
            refuse("a client may reach only a hub");
        } else if (hello.name().chars().anyMatch(Character::isISOControl)) {
            refuse("a name may not hold control characters");
        } else if (!lobby.offers(hello.service())) {
            refuse("this node has no service " + hello.service() + ". Check the list of coordinators");
        } else {
            Hello proven = hello.from(loop.credentials().callerOf(shown, hello.name()));
            // TLS is still in the middle of this read, and must finish it on this thread.
            loop.execute(() -> admit(proven, lobby.assign(channel, hello)));
        }
    }

    private void admit(Hello hello, SocketLoop service) {
        if (!incoming.isEmpty()) {
            drop(SPOKE_TOO_SOON);
        } else if (service.isStopping()) {
            Sockets.abort(channel);
        } else if (channel.isActive() && lobby.leave(this)) {
            channel.pipeline().remove(meter).remove(this);
            channel.deregister().addListener(done -> service.adopt(channel, hello));
        }
    }

    /** Tells a caller that has proved its membership why it may not come in. It stays in the lobby until it goes. */
    private void refuse(String reason) {
        lobby.refused(channel.remoteAddress() + ": " + reason);
        byte[] text = (reason + ".").getBytes(UTF_8);
        byte[] frame = ByteBuffer.allocate(Frames.HEADER + text.length)
                .put(Frames.HEADER, text)
                .array();
        Frames.send(channel, frame, frame.length, 0);
        var unused = channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        lobby.leave(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.fail(cause);
        } else if (cause instanceof IOException && !(cause instanceof SSLException)) {
            Sockets.abort(channel);
        } else {
            // The message can quote what a stranger sent.
            String printable = String.valueOf(cause.getMessage()).replaceAll("[^ -~]", "?");
            drop(printable.substring(0, Math.min(printable.length(), 200)));
        }
    }
}
