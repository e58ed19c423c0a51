# Reading the links against Netty

## What we read

Netty 4.2.21, the version that we build with. Only `netty-transport` had a sources jar, and the one public copy of `SslHandler` that we
opened was many years older. So we read the rest from the release's own classes, decompiled with Vineflower 1.11.1, which leaves
out their comments.

| From | Read |
| --- | --- |
| `netty-handler` | All of `SslHandler` and `SslHandlerCoalescingBufferQueue` |
| `netty-codec-base` | Cumulation, reading and closing in `ByteToMessageDecoder`. Our frames use no decoder of Netty's. |
| `netty-buffer` | How `PooledByteBufAllocator` is set up, allocates and counts; all of `PoolArena`, `PoolChunkList`, `PoolThreadCache` and `PooledByteBuf`. Not the search within a chunk, nor the accessors of `ByteBuf`. |
| `netty-common` | How `PlatformDependent` finds its limit on direct memory, counts against it, and picks a way to free it |
| `netty-transport-classes-epoll` | The poll and wake-up of `EpollIoHandler`; registering, reading and closing in the channels; the receive handles |
| `netty-transport`, as source | Adding and removing in `AbstractCoalescingBufferQueue` |
| JDK 25, as source | The buffer paths of `GaloisCounterMode`, and how `SSLEngineOutputRecord` fills a record |

## A backlog on the heap

We assumed that a flush encrypts everything, so that a link's backlog is ciphertext in direct memory, and our limit on all links
together watched only that memory. But this `SslHandler` stops encrypting above the high watermark, and keeps the buffers that it was given.
Ours were on the heap. Each link could hold a quarter of the heap there, so a few peers that stopped reading together, as in a partition,
could end their hub. In `BacklogTest`, five such peers killed a JVM of 128 MB.

Frames now go to TLS in direct buffers, and the same test ends with the links closed. It costs nothing that we could measure (49 us against
50 to echo 16 KB), since the JDK copies plaintext into the record before it encrypts.

## The limit on direct memory

We took the heap's size for that limit. Netty obeys `MaxDirectMemorySize`, and its default pool has only as many arenas as fit in it, where
ours always had eight. A node's own flags never set the limit, but an operator's may, and a client runs in somebody else's JVM. `BacklogTest` has both cases:

| Limit, with a heap of 1 GB | Before | Now |
| --- | --- | --- |
| 96 MB, and five peers that stop reading | `OutOfDirectMemoryError` ended the loop. | Their links are closed. |
| 10 MB, and six connections, of which one sends 16 MB | A connection failed to open, since each loop's arena keeps 2 MB. | All of it arrives. |

`Buffers` now asks Netty for the limit. That alone would not serve the second case: a client has 8 MB of values on their way, so its healthy link would be
closed at every try. So under 64 MB there is one arena, TLS encrypts only 512 KB ahead, and the rest waits in the pool's heap. We did not try a pool
with no direct arena, since Netty would then allocate an unpooled direct buffer for every read.

## What matched

- Plaintext that waits for TLS counts towards the watermarks, so `isWritable` and the limit on one link see it.
- Epoll is level-triggered here, so four reads a turn lose nothing. After the peer's half-close it reads to the end, whatever that limit.
- We never turn off `autoRead`. A socket that moves to another loop registers for reading again.
- A handshake timeout of 0 sets no timer. A polite close waits 3 s for its flush and then our 1 s for the peer's farewell, so a link that
  has left the loop's sweep cannot linger. It encrypts its whole backlog first.
- Closing from the first context passes by TLS, and the handler frees its queue when the socket goes.
- A handshake pool that is full fails that handshake alone.
- Data that came before a farewell is handed on before the farewell's event.
- Every buffer that we are handed is copied and released within that call, also when it fails or the link has closed. Messages own their
  bytes, so no slice outlives a read. Our cumulator releases both of its inputs, and only the new one if it cannot allocate, as Netty expects.
- A part of a TLS record keeps the read that brought it, at most about 270 KB for a link. A frame is kept whole until its last record is encrypted.
- A buffer that the listener's loop allocated may be freed by another loop. It goes back through a queue made for that.
  Loops are `FastThreadLocalThread`s, so each has a cache, and frees it when it ends.
- The pool counts whole chunks, as Netty's limit does. The count walks every chunk under its arena's lock, so we ask only for a link with 1 MB waiting.

## Leaks

With Netty's leak detector at `paranoid` and a young generation of 16 MB, the module's tests reported no leaked buffer, on epoll or on NIO without `Unsafe`:

    mvn test -pl knotwork-net -am -Dtest='dev.knotwork.net.*Test' -Dsurefire.failIfNoSpecifiedTests=false \
        '-Dtest.flags=-Dio.netty.leakDetection.level=paranoid -Xmn16m'     # and again with -Dtest.access=

That detector only logs, and only after a collection. So each test of links, admission and liveness now ends by asking the pool how many
bytes are still out. With two releases taken out on purpose, the detector logged one leak, and that count failed the tests.
