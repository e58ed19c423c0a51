package dev.knotwork.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.internal.PlatformDependent;

/** The memory of a JVM's links: the pool that it comes from, and how much may wait in it for peers to read. */
final class Buffers {
    private static final long HEAP = Runtime.getRuntime().maxMemory();

    /** Netty fails beyond its own figure, which is the heap's size unless {@code MaxDirectMemorySize} is set. */
    private static final long DIRECT = Math.min(HEAP, PlatformDependent.maxDirectMemory());

    /** Some container images allow a program only 10 MB off the heap, which is less than one client has on its way. */
    private static final boolean DIRECT_IS_SCARCE = DIRECT < Math.min(64 << 20, HEAP / 2);

    /**
     * The classic pool, in chunks of 2 MB, since the adaptive one has been reported to run out of memory. Loops spread
     * over its arenas, and each arena that is in use keeps a chunk.
     */
    static final PooledByteBufAllocator POOL =
            new PooledByteBufAllocator(true, 8, DIRECT_IS_SCARCE ? 1 : 8, 8192, 8, 64, 16, false);

    /**
     * A link is not writable from when this much waits on it, until half of that has gone. TLS encrypts no further
     * ahead than this, and what it has encrypted is always off the heap.
     */
    static final WriteBufferWaterMark WRITABLE = DIRECT_IS_SCARCE
            ? new WriteBufferWaterMark(256 << 10, 512 << 10)
            : new WriteBufferWaterMark(4 << 20, 8 << 20);

    /** The most that one link may have waiting for its peer to read. */
    static final int BACKLOG_LIMIT = Math.clamp(HEAP / 4, 64 << 20, 512 << 20);

    /** The same, once all links together have most of the memory that the JVM allows for buffers. */
    private static final int CROWDED_BACKLOG_LIMIT = 1 << 20;

    private Buffers() {}

    /** While a socket is backed up, TLS keeps the very buffer that it was given, so that must come from the pool. */
    static ByteBuf copyOf(byte[] frame, int size) {
        return (DIRECT_IS_SCARCE ? POOL.heapBuffer(size) : POOL.directBuffer(size)).writeBytes(frame, 0, size);
    }

    static boolean isBackedUp(Channel channel) {
        long backlog = channel.isWritable()
                ? WRITABLE.high() - channel.bytesBeforeUnwritable()
                : WRITABLE.low() + channel.bytesBeforeWritable();
        return backlog > CROWDED_BACKLOG_LIMIT && (backlog > BACKLOG_LIMIT || isCrowded());
    }

    private static boolean isCrowded() {
        return POOL.metric().usedDirectMemory() > DIRECT / 4 * 3
                || (DIRECT_IS_SCARCE && POOL.metric().usedHeapMemory() > HEAP / 2);
    }

    /** The JDK decrypts bytes that are off the heap 512 at a time, by way of two copies. One copy here is cheaper. */
    static ByteBuf gatherOnHeap(ByteBufAllocator allocator, ByteBuf held, ByteBuf read) {
        try {
            ByteBuf both = allocator.heapBuffer(held.readableBytes() + read.readableBytes());
            both.writeBytes(held).writeBytes(read);
            held.release();
            return both;
        } finally {
            read.release();
        }
    }
}
