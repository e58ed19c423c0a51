package dev.knotwork.net;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** How Netty is set up: the transport and TLS. */
final class Sockets {
    /** Epoll has timers finer than a millisecond. Loading it makes a JVM warn, unless native access was enabled. */
    private static final boolean EPOLL = Sockets.class.getModule().isNativeAccessEnabled() && Epoll.isAvailable();

    /** Does a server's signing and verifying, so that its listener is quick to answer and strangers get two cores. */
    private static final Executor HANDSHAKERS = pool("knotwork-handshake", 2);

    /** The same for callers, apart from strangers. A loop that did it for many dials would fall silent on its open links. */
    static final Executor CALLERS_HANDSHAKERS = pool("knotwork-dial", 2);

    private Sockets() {}

    /** Daemon threads that come and go, for work that must not hold up a loop. It rejects what it has no room for. */
    static Executor pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                5,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(2 * PendingHandshakes.CAPACITY),
                Thread.ofPlatform().name(name).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    static IoHandlerFactory poller() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static SocketChannel newSocket() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static ServerSocketChannel newServerSocket() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    static void configure(SocketChannel channel) {
        channel.config()
                .setTcpNoDelay(true)
                .setAllocator(Buffers.POOL)
                .setConnectTimeoutMillis(0)
                .setWriteBufferWaterMark(Buffers.WRITABLE)
                // A few reads for each socket in a turn, so that one busy peer cannot hold up the others.
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(8192, 8192, 256 * 1024).maxMessagesPerRead(4));
    }

    /** How long the kernel has been sending a packet again with no answer of any kind. Only epoll can tell. */
    static long unacknowledgedNanos(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket)) {
            return 0;
        }
        try {
            EpollTcpInfo tcp = socket.tcpInfo();
            return tcp.retransmits() == 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(tcp.lastAckRecv());
        } catch (ChannelException _) {
            // Its own thread has just closed it, and the link is about to hear of that.
            return 0;
        }
    }

    /** Mutual TLS 1.3. Its time limits are left to the loop, whose clock allows for its own pauses. */
    static SslHandler tls(SSLContext context, boolean caller) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(caller);
        SSLParameters parameters = new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
        parameters.setNamedGroups(new String[] {"x25519"});
        parameters.setNeedClientAuth(true);
        engine.setSSLParameters(parameters);
        SslHandler handler = new SslHandler(engine, caller ? CALLERS_HANDSHAKERS : HANDSHAKERS);
        handler.setHandshakeTimeoutMillis(0);
        handler.setCumulator(Buffers::gatherOnHeap);
        // Closing a socket with unread bytes resets it, which could destroy our last frame on its way.
        handler.setCloseNotifyReadTimeoutMillis(1000);
        return handler;
    }

    /** Closes at once, without the farewell of TLS, which would wait behind whatever is unsent. */
    static void abort(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var unused = first == null ? channel.close() : first.close();
    }
}
