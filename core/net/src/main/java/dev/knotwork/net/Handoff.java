package dev.knotwork.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The end of a socket's pipeline, which passes its events to a loop. That is a plain call if the loop serves the socket
 * itself, and a task if one of the {@link SocketThreads} does.
 */
final class Handoff extends ChannelInboundHandlerAdapter {
    /** The socket is not read while this much waits for the loop, so one busy peer delays the others only a little. */
    private static final int MOST_QUEUED_BYTES = 1 << 20;

    private final SocketLoop loop;
    private final Channel channel;

    /** Only the loop's thread uses it. */
    private @Nullable SocketEvents target;

    /** Only the socket's thread uses it: the bytes passed on since the loop last caught up. */
    private int queuedBytes;

    /** Bytes may have been lost, so no later ones are passed on. With a full heap the loop may never hear of the failure. */
    private boolean hasFailed;

    Handoff(SocketLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    /** Says who hears of events from now on. Call it on the loop's thread. */
    void passTo(SocketEvents events) {
        target = events;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        loop.onThread(() -> target().connected());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf pooled = (ByteBuf) message;
        if (hasFailed) {
            pooled.release();
            return;
        }
        if (loop.isOnThread()) {
            loop.awake();
            target().read(pooled);
            return;
        }
        // A loop that has stopped drops its tasks, so they must not hold the pool's memory.
        byte[] bytes = ByteBufUtil.getBytes(pooled);
        pooled.release();
        queuedBytes += bytes.length;
        loop.execute(() -> {
            try {
                target().read(Unpooled.wrappedBuffer(bytes));
            } catch (RuntimeException | Error e) {
                target().failed(e);
            }
        });
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (hasFailed) {
            return; // The loop then finds the link silent.
        }
        loop.onThread(() -> target().heard());
        if (queuedBytes >= MOST_QUEUED_BYTES) {
            queuedBytes = 0;
            channel.config().setAutoRead(false);
            loop.execute(
                    () -> channel.eventLoop().execute(() -> channel.config().setAutoRead(true)));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        loop.onThread(() -> target().tlsEvent(event));
    }

    /** Netty can say this in the middle of a send, when the endpoint must not be called. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        loop.execute(() -> target().writabilityChanged());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.onThread(() -> target().disconnected());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        hasFailed = true;
        loop.onThread(() -> target().failed(cause));
    }

    private SocketEvents target() {
        return Objects.requireNonNull(target);
    }
}
