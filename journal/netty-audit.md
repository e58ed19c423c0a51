# Reading the links against Netty

## What we read

Netty 4.2.21, the version that we build with. Only `netty-transport` had a sources jar, and the one public copy of `SslHandler` that we
opened was many years older. So we read the rest from the release's own classes, decompiled with Vineflower 1.11.1, which leaves
out their comments.

| From | Read |
| --- | --- |
| `netty-handler` | All of `SslHandler` and `SslHandlerCoalescingBufferQueue` |
| `netty-codec-base` | Cumulation, reading and closing in `ByteToMessageDecoder`. Our frames use no decoder of Netty's. |
| `netty-buffer` | How `PooledByteBufAllocator` is set up, allocates and counts. Not the arenas and chunks, nor `ByteBuf` itself. |
| `netty-transport-classes-epoll` | The poll and wake-up of `EpollIoHandler`; registering, reading and closing in the channels; the receive handles |
| `netty-transport`, as source | Adding and removing in `AbstractCoalescingBufferQueue` |
| JDK 25, as source | The buffer paths of `GaloisCounterMode`, and how `SSLEngineOutputRecord` fills a record |

## The fault

We assumed that a flush encrypts everything, so that a link's backlog is ciphertext in direct memory, and our limit on all links
together watched only that memory. But this `SslHandler` stops encrypting above the high watermark, and keeps the buffers that it was given.
Ours were on the heap. Each link could hold a quarter of the heap there, so a few peers that stopped reading together, as in a partition,
could end their hub. In `BacklogTest`, five such peers killed a JVM of 128 MB.

Frames now go to TLS in direct buffers, and the same test ends with the links closed. It costs nothing that we could measure (49 us against
50 to echo 16 KB), since the JDK copies plaintext into the record before it encrypts.

## What matched

- Plaintext that waits for TLS counts towards the watermarks, so `isWritable` and the limit on one link see it.
- Epoll is level-triggered here, so four reads a turn lose nothing. After the peer's half-close it reads to the end, whatever that limit.
- We never turn off `autoRead`. A socket that moves to another loop registers for reading again.
- A handshake timeout of 0 sets no timer. A polite close waits 3 s for its flush and then our 1 s for the peer's farewell, so a link that
  has left the loop's sweep cannot linger. It encrypts its whole backlog first.
- Closing from the first context passes by TLS, and the handler frees its queue when the socket goes.
- A handshake pool that is full fails that handshake alone.
- Data that came before a farewell is handed on before the farewell's event.

With Netty's leak detector at `paranoid` and a young generation of 16 MB, the tests of links, admission, liveness and frames reported no leaked buffer.
