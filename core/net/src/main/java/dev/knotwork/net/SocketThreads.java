package dev.knotwork.net;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * A node's threads for the system calls and TLS of its links to other machines. A packet between machines costs tens of
 * microseconds, which would otherwise be most of the time of a hub's or a shard's one thread, and an eighth of a worker's scheduler's.
 */
final class SocketThreads {
    /**
     * Setting {@code knotwork.socketThreads} fixes their number, and has them serve loopback too. That takes a part of the
     * load off a hub's thread. It is off because the hand-offs add to the total, and on one machine the total is the limit.
     * Turn it on to try the threads on one machine. See {@code journal/socket-threads.md}.
     */
    static final String PROPERTY = "knotwork.socketThreads";

    private static final int LEAST_CORES = 4;
    private static final int MOST_THREADS = 8;

    @GuardedBy("SocketThreads.class")
    private static @Nullable EventLoopGroup group;

    private SocketThreads() {}

    /** The thread for a node's new socket to this peer, or null if its loop should serve it. */
    static synchronized @Nullable EventLoop forPeer(InetAddress peer) {
        int cores = Runtime.getRuntime().availableProcessors();
        int usual = peer.isLoopbackAddress() || cores < LEAST_CORES ? 0 : Math.min(cores / 2, MOST_THREADS);
        int count = Integer.getInteger(PROPERTY, usual);
        if (count == 0) {
            return null;
        }
        if (group == null) {
            group = new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory("sockets", true), Sockets.poller());
        }
        return group.next();
    }
}
