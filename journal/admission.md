# Telling a frozen node from a busy one, and who gets in

## The problem

A caller should give up on a dead address in a few seconds, or failover is slow. But 800 workers may connect to one cold
hub at once, and a frozen process looks just like a busy one: the kernel accepts the connection, and then nothing comes.

## What we tried

All on loopback on a shared 32-core machine, at a load of 14 to 26, one run each. The listener's JVM was cold.

| Option | 800 callers at once |
| --- | --- |
| Handshakes on the listener's thread, 3 s for the first byte, doubled on each retry | 162 timed out (listener on two cores) |
| Signing on two other threads, and the first byte sent at once | All in, after 5.6 s on two cores and 7.7 s on one |

We had guessed that one thread would get a first reply out to everyone within 3 s. A longer limit would have passed too,
but then every caller that picks a frozen node waits that long. A greeting before TLS would have made the port
non-standard. But a server's answer always starts with the byte 22, so the listener sends that as soon as the caller
speaks, and drops it from the real answer. The stream is unchanged, and `openssl s_client` still connects. Having heard a
byte, the caller waits 15 s.

With the listener sharing two cores with 16 spinning processes, four callers got in within 2.9 s. An address that drops
connection attempts was given up after 2.02 s. A listener with a 128 MB heap that was sent 3,000 unfinished handshakes of
15 KB each still admitted a real caller, and held 13 MB of heap after a collection.

## Silence is counted on a clock that stops with the loop

If a machine is suspended, every loop on it wakes to find that its peers have been quiet for too long. Reading the sockets
first is not enough, since the peers may not have run yet. So each loop counts at most one second for any one turn. The
cost is that a loop whose turns take longer than a second is slower to notice a real death.

## Credentials

There are two certificates for a cluster, one for nodes and one for clients, and only the first is valid for a server. One
for each machine would allow revoking, but would need an authority that stays online and a step for each of 800 workers.
It would also gain little, because any client can run code on a worker. So the authority's key is thrown away.

The JDK can make keys and signatures, but has no public API for laying out a certificate. Bouncy Castle has, but it would
ride in every client program for the sake of one call. `Authority` writes the few DER fields itself. The JDK parses and
verifies them on every connection, and `openssl verify` accepts the node's as a server's and rejects the client's.
