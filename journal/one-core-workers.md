# What a worker of one core spends

## The problem

On [800 workers of one core](800-workers-again.md) the compilers took a quarter of each core at first, and 7% a minute later. The goal of 80% at COST 100 leaves 13 s of a run of 66 for everything but arithmetic.

## Method

Two new workers of one cluster were each held to one core and a heap of 2.4 GB, with the cache of classes, and were not on loopback. They shared `stress --portfolios 40000 --cost 100`.
`perf` counted the samples in the model's loop, which was kept from being inlined. The machine's other cores were full, and the same flags differed by 8 points between sittings. So only the two of a pair can be compared, and each pair ran once.

| Seconds of the run | The model's loop | Rest of the slot | Scheduler | Optimizer | Quick compiler | Spare children | Pulse |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 10 | 13% | 14% | 13% | 21% | 16% | 8% | 3% |
| 10 to 20 | 38% | 8% | 10% | 34% | 4% | 0 | 2% |
| 20 to 30 | 60% | 3% | 8% | 24% | 2% | 0 | 2% |
| 30 to 40 | 71% | 6% | 8% | 11% | 1% | 0 | 2% |
| 50 to 60 | 82% | 3% | 7% | 4% | 1% | 0 | 1% |

The optimizer takes about 12 s in all, nearly all of it for our own code and the JDK's. That buys little at this rate. The scheduler took 7.6% when optimized and 8.6% with the quick compiler alone, since its 100 turns a second each find cold caches.

## Options

| Pair | Seconds | The loop's share of the core | Optimizer, in s |
| --- | --- | --- | --- |
| The defaults, and **thresholds for optimizing ten times as high** | 40 | 54% and 57% | 7.2 and 3.3 |
| The same | 80 | 61% and 65% | 12.4 and 5.2 |
| Ten times, and that with `FreqInlineSize=100` and `InlineSmallCode=600` | 60 | 61% and 65%. The first also logged its compiling. | 4.6 and 2.5 |
| Ten times with those limits, and forty times without | 60 | 71% and 70% | 2.4 and 1.0 |
| Ten times, and that with `--batching 3` | 60 | 63% and 64% | |
| The defaults, and the quick compiler alone | 40 | Not counted. The second made 10% fewer calls, and ended a fifth slower. | 7.3 and 0 |

`bin/knotwork` now gives the tenfold thresholds to a worker that may use one or two cores (`small-worker.args`). It goes by `nproc`, so a container with a quota and no set of cores is not covered. `up` is unchanged.

[Two hundred times](few-cores.md) had slowed a model on a library, so we tried `examples/swaps`. The tenfold worker made 10% fewer calls in one pair's first 35 s of work. In the other pair it made more in every quarter of a minute, and 14% more over 135 s.
The limits on inlining would gain as much again, but they would hold for users' pricers for as long as the worker lives. Batching would lengthen the run's end.

## What stands in the way

**A new worker still gives only 65% of its first 80 s to arithmetic, and about 80% from then on,** on this machine and with no tunnel. So a first run of a minute cannot reach 80%, and a later one only just.

- The first ten seconds go to loading the program, 2 s of the quick compiler and two spare children.
- The scheduler keeps 8%. Its profile is flat, with no method over 0.2%, and a third fewer turns saved a quarter of it.
- Profiles in the cache of classes [were worse](cold-runs.md) and were not tried again. JDK 25 cannot keep compiled code there.

Nothing was changed for workers of 8 cores, on which the same compiling is an eighth of the share.
