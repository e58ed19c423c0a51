# The decisions that we started from

These were settled before any product code was written, from throwaway programs run once each on shared machines with
JDK 25. Only the large ratios deserve trust. Later entries say where the product departs from them.

## The problem

A night is 4.1 billion distinct calls of about 1.5 ms, asked for 9.9 billion times, twelve levels deep. On 800 one-core
workers at 90% efficiency that is 480,000 results a second, and each must be on a majority of disks before anybody sees it.

## Packets are the scarce thing, so requests merge in a tree

A round trip between two test VMs took 1.5 ms and cost a one-core worker 100-300 us of CPU, the same for 128 B as for
16 KB. An 8-core VM with 192 connections topped out at about 38,000 small requests a second, or 240 MB/s each way.

| Option | What the numbers say |
| --- | --- |
| A message for each call | A fifth of a worker's core for each round trip, and a call needs two. |
| Every worker batches to every shard | 800 workers times 5 shards times 50 frames a second is 200,000 packets, on five machines that manage 190,000 between them. |
| One connection to a hub, which merges and batches | 40,000 frames a second, spread over as many hubs as we like. |

So a worker has one connection, and a key that 20,000 callers want reaches its shard once for each hub.

## Every shard lives on the five coordinators

Any majority of coordinators has to carry on (P4), and has to know every answer already given (P3). A result therefore
has to be on a majority of those same machines. Keeping results on workers would scale further, but a partition could then
leave a choice between stalling and answering twice. One copy of the night's results is 36 MB/s, which one disk takes
(about 150 MB/s, with a sync in 1.3-2.4 ms).

## Raft from a library, fed large entries

| Option | Measured |
| --- | --- |
| Ratis, 5 groups of 5, 128 KB entries | 2.5 M results/s, 5 us of CPU each |
| Ratis, 1 KB entries | 0.07 M/s over gRPC, 0.29 M/s over Netty |
| Three copies by hand, with no failover | 0.9 us a result |

At 480,000 a second the hand-made version saves two cores, and would leave us owning elections, fencing and catch-up. An
entry costs 0.6-2.6 ms across a group however small it is, so the leader batches.

## A log and an index, since a result never changes

An append-only log with an off-heap index took 0.4 us a put and 0.2 us a miss, with 10.7 B of memory a key. RocksDB took
10 us a put-if-absent and 2 us a miss, with 1.4 B a key. Five replicas multiply the put, so the log won. A night's index
would be 44 GB, so it has to spill.

## Only the first commit matters

Claims, leases and caches merely save work. The one rule that gives P1 to P3 is that a shard keeps the first value
committed for a key, and that everybody, its computer included, goes on with the shard's value. No timeout or deposed leader
can then cause a second answer. Every waiter has the call's arguments, so recovery needs no record of the call tree.

## Waiting parents are virtual threads, and timers are not

Parking and resuming a virtual thread cost 2-4 us, and a parked one held 1.5 KB at ten frames and 8 KB at a hundred.
Starting 300,000 at once cost over 20 us each, so their number needs a bound. A 100 ms timer on a virtual thread fired after 3 s
while all cores computed, so the network and the heartbeats run on platform threads.

## Keys are cryptographic

SHA-256 of 48 bytes took 0.1 us, which is nothing beside a call. We keep 128 bits: ten years of nights is 1.5e13 keys,
and the chance that any two collide is about 3e-13.
