# The JDK's TLS, on epoll in nodes and on NIO in clients

## The problem

Every link is mutual TLS, and the whole system has about 8 us of CPU for each distinct call, which takes about eight
messages. Batches linger for fractions of a millisecond, so timers must be finer than that. And the client lives in other
people's programs, where loading a native library prints a warning on JDK 25.

## What we measured

`LinkBenchmark` (in the tests of `knotwork-net`) echoes messages between two loops in one process. We pinned it to one
core of a shared 32-core AMD EPYC, at a load of about 4, and ran each setup once. A figure is the time for one message
there and back, so it covers both ends. BoringSSL was netty-tcnative 2.0.86, patched into `Sockets.tls` and not committed.

| Round | NIO, JDK TLS | epoll, JDK TLS | epoll, BoringSSL |
| --- | --- | --- | --- |
| Start: three loops and one handshake, two runs | 1.06 s, 1.12 s | 1.63 s, 1.26 s | 1.58 s, 1.70 s |
| One small message at a time, first 20,000 | 162 us | 154 us | 122 us |
| The same, fourth 20,000 | 28 us | 26 us | 24 us |
| 300 small messages to a frame, warm | 0.31 us | 0.29 us | 0.28 us |
| Full frames of small messages, warm | 0.109 us | 0.108 us | 0.119 us |
| 256 KB values, first 400 | 5.7 ms | 6.2 ms | 4.1 ms |
| The same, fifth 400 | 1.65 ms | 1.48 ms | 1.05 ms |
| One message with a patience of 0.2 ms | 1.18 ms | 0.34 ms | 0.37 ms |

## What we chose

**The JDK's TLS.** We expected BoringSSL to be several times faster. It wins by 30% on large values and while the JIT is
cold, and not at all on batches of small messages, which are nearly all of our traffic. That does not pay for a second TLS
stack, which clients could not use anyway.

**Epoll where it is silent.** Its throughput is NIO's, but NIO rounds every sleep up to a millisecond, which a chain of
calls would pay at each hop. A JVM started with native access enabled, as every node is, uses epoll on Linux. Others use
NIO. `PlainJvmTest` checks that a JVM with no flags prints nothing. For the same reason the module logs through
`System.Logger`: SLF4J complains when it has no provider.

**Our own turn around Netty's poller.** `ManualIoEventLoop` lets one thread read, run tasks, tick and flush in that order,
with no timer or task for each frame. Tasks go through a `ConcurrentLinkedQueue`. With four threads submitting flat out on
a busy machine it took 270-490 ns a task, against 170-230 ns for Netty's queue, which is not public API. That will matter
only if something submits a task for each call.

**The pooled allocator**, because of the open out-of-memory reports on the adaptive one. We did not measure the two.

**Two codecs.** The twelve frequent messages are written by hand. The rest go through reflection under a hash of their
name, so a new message needs no code and moves no tag. The Hello carries a hash of every message's fields, so builds that
differ refuse each other even if nobody remembered to raise the version.

## What went wrong

The first `execute` cleared the loop's "asleep" flag before waking it. A slow producer could then clear the flag of the
next sleep, and the producer after it would skip its wake-up. We found that by reading. Now only the loop writes the flag.
