# Run a call where it is made, or where its key belongs

## The problem

A worker that meets a new call claims it and runs it, and others steal only when short of work. The alternative, which the Hazelcast
port uses, sends every call to the worker that it hashes to. That spreads work with no market, but every call's arguments and result travel.

## What we measured

Commit `36a2fb2` has both, and `-Dknotwork.owner=true` picks the second, with stealing off. It needs all workers on one hub, so both
sides ran with `--hubs 1`, which is not the default. One run each, of 9 to 13 s after 12 s of warm-up, with four workers on 32 quiet
cores. Digests were right, and no call ran twice.

| | COST 0, calls a second | Hub's CPU for a call | COST 100, efficiency | Hub's CPU for a call | Least busy worker, over the mean |
| --- | --- | --- | --- | --- | --- |
| Claim locally, and steal | 433,000 | 2.6 us | 74.6% | 3.0 us | 97-99% |
| Send to the owner | 329,000 | 3.3 us | 73.1% | 4.6 us | 97-100% |

## What we chose

Claiming locally. It was a third faster on the smallest calls, and cost the hub less. At COST 100 the difference is within the
spread between runs. Hashing balanced the work no better than stealing, and cannot take work away from a slow worker.

## Doubts

The owner still claims its calls at the shard, since we kept the recovery protocol. A design built around owners could drop that
round trip, so this understates it. The single hub was busy for more than a core's time at COST 0 on both sides, and probably limited both.
