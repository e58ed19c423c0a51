# How long a message waits for company

## The problem

A frame costs a one-core worker 100-300 us, and a Raft entry costs its five replicas about 2 ms, however little either holds. A busy
cluster must therefore batch for tens of milliseconds. A chain of calls on an idle cluster must not wait at all. One setting has to do both.

## What we chose

Each message carries its sender's *patience*, and each hop spends a share of it. A worker's patience is a quarter of the work that it has
in hand, at most 20 ms, and nothing when a slot is idle.

## What went wrong

**An idle slot is not always a reason to hurry.** In the baseline, short calls made the slots outrun the scheduler, so they were often idle, so every
frame and entry left at once, and the CPU that this took slowed the scheduler further. At COST 100 Raft took 42-54 us of CPU for each
call. We had guessed that batches would grow by themselves under load. They do, but only once all the spare CPU is gone.

The fix was to ask why a slot is idle. If the worker has more work for the taking, a wider window hides any delay, so it stays patient.
It hurries only when it has run out of things to start.

**Patience has to grow when CPU is short.** On two cores, with cold JVMs, an entry cost nearer 10 ms, and Raft still took most of the machine. A shard now
lingers for twice as long as its entries have been taking, and a worker for a quarter of its round trip, provided that nobody is in a hurry.

| COST 100, 32 quiet cores, warm | Efficiency | Raft's CPU for a call | Hub and shard |
| --- | --- | --- | --- |
| Baseline, `dd4baa9` (3 runs) | 49-56% | 42-54 us | 19-21 us |
| Patient while there is plenty (3 runs) | 75-76% | 12-13 us | 8-9 us |
| Lingering by the entries' own latency, and prefetching (1 run) | 80% | 8.8 us | 6.7 us |


## Against a fixed delay

Commit `36a2fb2` can fix every worker's patience, with `-Dknotwork.fixedMicros`. One run each on 32 quiet cores, warm, with `--hubs 1`.
The hop is the `hop` benchmark cut to a chain of 100, on an idle cluster.

| Patience | Efficiency at COST 100 | Coordinators' CPU for a call | A saved hop |
| --- | --- | --- | --- |
| Always 0 | 64.0% | 53 us | 3.4 ms, then 2.4 ms |
| Always 20 ms | 64.4% | 22 us | 121 ms |
| Adaptive | 74.6% | 28 us | 4.9 ms, then 3.1 ms |

The long delay did not even win on throughput. It used the least CPU, but left cores idle: the nodes kept 26 of 32 busy, against 30.
Adaptive patience beats both by ten points, and its hop was about a millisecond slower than with no delay at all.
