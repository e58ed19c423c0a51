# Spreading large values that every worker needs

A program in which every call read a few of 2,000 results of 100 KB to 5 MB ran at 31% of its bound on 100 workers of 8 cores. The goal was 60%.
`hot-many` is a benchmark of that kind: 800 MB in all, with a bound of about 20 s.

## The roofline

Each worker needs nearly all the bytes, so 80 GB must leave some set of machines, and a machine sends about 240 MB/s.

| Senders | Least time | Share of a 20 s bound |
| --- | --- | --- |
| 5 hubs | 67 s | 30% |
| 5 hubs and 5 coordinators | 35 s | 57% |
| The same with 2 stripes, or with 10 hubs | 23 s | up to 85% |
| Every worker too | 3.5 s | the calls are the limit |

The later rows include each value's one trip to each hub. The first row matches the 31% that was measured, so the hubs' network explains the whole loss.
**These are arithmetic. The change below has not yet been timed across machines.**

## What was built

With separate hubs, the coordinators' built-in hubs have no workers. A worker that has read 32 MB now reads chunks from them too (`protocol/ChunkSources`).

- A chunk's key chooses its coordinator. Choosing the least busy one would make each fetch and cache all 800 MB, and not a fifth.
- Sources take reads from a queue in the worker, so the split needs no estimate of anyone's speed. That matters because results under 256 KB are no chunks,
  and still come through the worker's own hub. They are a quarter of the bytes in `hot-many`, and could be any share in another program.
- A coordinator gets one read at a time from each worker. A hundred such reads are about 80 ms of its network, which its Raft traffic may have to wait behind. Two would double that.
  The windows of one and eight are reasoned, not tuned.
- A hub's cache was at most 512 MB, less than the working set, so it would have fetched values again. It is now 1.5 GB on the default heap of 8 GB. A worker's caches were large enough already,
  and a reader already kept 16 chunks in flight.

On one busy machine, with a separate hub, three coordinators and two workers, the answer was right and a worker got 120 of its 717 MB from the coordinators. The hub was not short of network there.

Workers still listen on no port. With one stripe and five hubs the ceiling is 57%, just under the goal, and a sixth hub lifts it to 62%. That seemed too little reason for open ports,
server certificates and a directory of who holds what. A larger program later [gave the reason](workers-as-sources.md).

## What was left alone

**Sharing a mutable result until someone writes.** It seemed likely that decoding an array for each caller was a main cost. It was 3.6% of a worker's samples in `hot-many`, and collections
took another 6% of its CPU time. Sharing would risk wrong answers for that: the write barrier does not see native code, such as a BLAS routine that scales an array in place, and two results that
are one object differ from plain Java under `==`.

**Vector results** are limited by the coordinators, not by values. For 323 MB of 16 KB results, five coordinators wrote 3,256 MB, and spent about 1.0 ms of CPU on each call of 2 ms, half of it in the kernel.
The worker's own thread took 0.06 ms. So the ceiling on one machine was about 65% with ten writes of each result, and the way to 75% is [to write it three times](three-writes.md).
