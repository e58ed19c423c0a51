# Flow control for large values

## The problem

Netty accepts any number of writes, and leaves it to the caller to watch `isWritable`. We never did, and only closed a link with
hundreds of megabytes waiting. The window counts calls and not bytes, so it allows a gigabyte of values under way.

A map over 6,000 calls that each return 200 KB showed it, with one coordinator and one worker of two slots on 4 cores of a busy
machine. The first run had saved about a third when it was stopped at 100 s. Its worker was called silent every 5 to 9 seconds, and
on each new link it repeated all its commits in one turn. A second run, which reads what was saved, had links closed for "not
reading", and did not end in 100 s either.

## What we did

| Change | Bounds |
| --- | --- |
| `CommitGate`: a sender has 8 MB of large commits under way, on a new link too | What a worker or a client writes in one turn |
| The window narrows to 8 MB of values for each slot | What a worker asks for, and what waits at its gate |
| `Intake`: a server holds requests back while 8 MB of its answers wait | What a shard or a hub writes for one frame of requests |

They were measured only together. Both runs then took 25 s, with no link lost. With 1,500 results of 800 KB they took 52 s and 12 s,
and the worker was once silent for 4 s, for a reason that we did not find.

Turning off `autoRead` is Netty's usual way. It also stops heartbeats, so a slow reader would look dead, and two ends could wait for
each other. `Intake` goes on reading and holds the decoded requests, which are small.

## Many hubs

A shard closes the link of a hub that commits while 96 MB wait for its disk. It stops granting at 16 MB, but what it granted before
still arrives. Each hub first got a gate of 24 MB for each shard, for large values. At 8 MB, one hub hid a slow disk from the shard.

That is too much for the 12 to 17 hubs of 800 workers. And values under 4 KB passed freely, though 800 workers have tens of thousands
granted at once. In a scenario with 15 hubs that each commit 8 MB to a slow shard, links were closed and commits sent again: 96 of 480
with values of 256 KB, and 11,184 of 41,940 with values of 3 KB. Each closed link also empties its hub's cache.

Now the hubs share the limit (`ShardGates`), by their number in the directory, and the same scenario sends nothing twice. Large and small
values have 40 MB each. In one queue, a small run's results would wait behind all of a night's large ones at their hub.

We did not build the other way, in which the shard stops reading. It would stop claims and heartbeats too. The gates were not tried with
hundreds of real workers. The hub still holds 16 MB for each worker whose values wait for the disk.

## Also checked against the libraries

- TLS 1.3 changes keys every 128 GiB, which a hub's link reaches within nights. With the limit set to 1 MiB, `LinkBenchmark` echoed
  200 MB without a fault.
- A socket that moves to another loop has its handlers' executors reset, and `ManualIoEventLoop` asks `canBlock` as our wake-up needs.
- JCTools' `poll` returns null only when a queue is empty, for the two kinds with many consumers, which the slots rely on.
- Nothing in the product interrupts a thread that reads the store, which would close its channels.
