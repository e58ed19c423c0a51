# Carrying Raft over plain TLS sockets

## The problem

Five replicas may spend 2 us of CPU on a 75-byte result, and every Raft link needs mutual TLS. Ratis ships two transports.
Its source shows that the Netty one has TLS only for data streams, not for Raft's own calls.

## What we measured

Five servers in one JVM on ext4, five busy groups, 110 MB/s offered with four entries under way in each, and replicas that do
nothing. One run each, one after the other, on a 32-core machine that others held at a load of about 50, so only large ratios count.
The stock transports had log metadata and the appender's wait turned off.

| Transport | us a result at 50, 128, 300 KB an entry | MB/s reached at 50 KB | Lone entry: median, CPU |
| --- | --- | --- | --- |
| gRPC with TLS | 7.9, 6.1, 3.8 | 76 | 2.0 ms, 6.3 ms |
| Netty, without TLS | 4.2, 2.8, 2.5 | 46 | 1.5 ms, 3.9 ms |
| Ours, with TLS | 3.6, 2.9, 2.2 | 98 | 1.2 ms, 2.0 ms |

Ours is a blocking socket and a thread for each follower. Owning it also gave us a place to refuse votes, to sync folders before
answering, and to say "still working" from a slow disk.

## Steps on the way

| Step | us a result at 50, 128, 300 KB | Load |
| --- | --- | --- |
| First version | 5.0, 3.7, 3.0 | 5 |
| No metrics library behind Ratis's timers, and a longer warm-up | 4.4, 3.1, 2.4 | 20 |
| Followers that the commit did not need wait 20 ms for their next batch | 3.4, 2.3, 2.0 | 55 |

The last step needs no choice of favourites. An answer that arrives after a majority already has the entries earns the pause, so the two
fastest followers never get one. It became 100 ms once [entries were further apart](coordinator-cost.md).

We guessed that joining TLS records into fewer system calls would save 15%. Run side by side on tmpfs, it gave 3.85, 2.72 and 2.60
against 4.19, 2.84 and 2.58. It stays, as packets are dearer between machines than on loopback. We have not measured that.

We also expected preallocation to matter. At 1 byte, 256 KB and 8 MB, 128 KB entries cost 3.4, 3.1 and 3.1 us, and the largest
size could not hold the rate at 50 KB. Ratis always writes zeros before the data, whatever the size, and checksums in pure Java, which
was 36% of the Java samples. Neither can be replaced through its API. They and the syncs are why the goal of 2 us is reached only near 300 KB.

## Stalls

The longest append of each run took 250 to 600 ms on ext4, and about 100 ms on tmpfs. The disk was mounted with `discard`, and
each checkpoint deleted eight segments on every replica. Deleting them one at a time as the log grows brought the longest to 69-91 ms.

## Elections

Short timeouts would elect needlessly on a busy machine, and long ones are slow after a crash. So the timeout is 1.5 to 2 s, and a
member whose link from the leader closes asks its peers. If nothing listens at the leader's address, the best log stands at once.
With five processes under load, on a machine at a load of about 150, appends stopped for 0.2 s after `kill -9`, and for 1.6 to 2.7 s
after `kill -STOP` of one or two. Five processes that shared two cores with six spinning ones held no election in 40 s.
