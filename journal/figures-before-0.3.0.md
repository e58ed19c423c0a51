# The figures before 0.3.0

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

The manual gave these figures until [one build of 0.3.0](figures-of-0.3.0.md) replaced them. The goals and limits are those of their time.

"Short calls on 800 cores" names its build. "Release 0.2.0" sets commit 1dc96121 beside commit ca269c89, and "Top-level calls" is from between 0.2.0 and 0.3.0. In every other section, "Now" is a figure from commit ca269c89 or shortly before, beside release 0.1.0 and the goals.

## Short calls on 800 cores

    knotwork stress --portfolios 40000 --scenarios 400 --cost 10 --json

At commit 19cf8b16, a fifth of a night, which is 809 million distinct calls, took 40.1 s with the right digest. That is 20.2 million saved results a second, against a goal of 23 million for a whole night.
It is a single run, after one of 14 s. The cluster had 100 workers and twelve stripes of 8-core machines, and 40 hubs of 4 cores. Five coordinators were set aside meanwhile for busy hosts, and 3,285 calls ran twice.

## Release 0.2.0

    SECONDS_EACH=5 bin/bench 0 100 1000
    bin/swaps 32

The two builds took turns on one machine of 32 AMD EPYC cores. Each cell has the median of three runs, and then the range. [Another entry](cost-of-the-fixes.md) has every run.

| Measure | ca269c89 | 0.2.0, at 1dc96121 |
| --- | --- | --- |
| Million calls a second at COST 0 | 1.58 (0.97-1.59) | 1.13 (1.05-1.24) |
| CPU for a call at COST 0, over all nodes | 14.4 µs (14.3-23.5) | 19.9 µs (19.1-21.9) |
| Efficiency at COST 100 | 82% (78-83) | 74% (74-76) |
| Efficiency at COST 1000 | 89% (85-90) | 81% (80-83) |
| Seconds for [the Strata model](../examples/swaps), cold | 4.8 (4.5-6.5) | 7.0 (6.3-7.7) |
| The same with warm workers | 1.3 (1.2-1.5) | 2.5 (2.4-2.7) |
| The same when all is saved | 0.78 (0.75-0.86) | 1.6 (1.6-1.7) |

## Method

Figures come from benchmarks in this repository, with default settings, TLS and syncing on. Those marked † come from small one-off programs, and are rough. The one marked ‡ is from an earlier build, before the changes for [a quick start](first-minute.md). Each run has a new seed and its answer is checked. Without faults, it must execute each distinct call exactly once.

- **The stress model** values portfolios under scenarios, with calls nested twelve deep. Its COST sets the work in a call, which on these machines is about 170 µs at COST 100 and 1.7 ms at COST 1000.
- **Efficiency** is the work of the distinct calls over all the cores' time, from the first submission to the last answer. On one machine the servers' cores count too.
- **The bound** of another program is the greater of its longest chain of calls and its useful CPU divided by the cores.
- **The peer** is a port of the stress model to Hazelcast 5.7, which is not in this repository. It keeps each result in the memory of three members, and syncs nothing.

Separate machines are AMD EPYC virtual machines with round trips of 3 ms, and each figure for them is a single run. Workers and coordinators have 8 cores, and hubs have 4.
Stripes had `--shards 10`. The 800 cores had two stripes and 10 hubs, and the 256 had 15 hubs. The one machine has 32 such cores, 125 GB and one disk. Its cells give the median of three runs, and then the range.

## The stress model on separate machines

Start the nodes as in [Deploying](../docs/deploying.md). Workers differ in speed, so efficiency here is the run's `rounds` a second over the sum of the workers' rates in `BareThreads`.

    java -cp "lib/0.2.0/*" dev.knotwork.stress.BareThreads 3     # on all workers at once, while the cluster is idle
    knotwork stress --portfolios 40000 --scenarios 115 --cost 100 --json

| Measure | 0.1.0 | Now | Goal |
| --- | --- | --- | --- |
| Efficiency on 800 cores at COST 100, for a minute or more | 22% | 85%, or 3.67 million a second for 63 s, in [a new cluster's first run](a-new-cluster-of-800-cores.md), with servers adding 15% | 80%, with servers adding at most 15% more cores |
| Efficiency on 800 cores at COST 1000 | 94%, with servers adding 7% | 92% over 36 s from cold, with servers adding 5%. Another program took about 3% of the CPU. | 95%, with servers adding at most 5% |
| Efficiency on [804 workers of one core](checking-800-workers.md), with servers adding 15% | 90 to 92% at COST 1000, in longer runs | 59% at COST 100, and 81 and 89% in two runs at COST 1000 | 80% and 95% |
| Rate on 256 cores at COST 10, over the peer's | 0.9 times | 1.0, 2.7 and 3.0 times, with 1, 2 and 4 stripes. The peer's 1.55 million is from an earlier run. | 3 times |
| Most results a second with 1, 2 and 4 stripes | 1.0 to 1.4 million with one | 1.5, 4.1 and 4.7 million, from those 256 cores | 1.8 times at each step |
| Extra time when 5% of workers, a hub and two coordinator machines are lost at COST 100 | Not measured | 21%, against a warmer run. The longest stall was 0.6 s. (‡) | 10% beyond the capacity lost, and no shard stalled over 5 s |

## The stress model on one machine

    SECONDS_EACH=10 bin/bench

Both releases and the peer took turns on one machine, in [runs of about 10 s](one-machine-final.md). Only the goal for bytes is met.

| Measure, on 32 cores | 0.1.0 | Now | Goal |
| --- | --- | --- | --- |
| Million calls a second at COST 0, where the peer does 0.73 (0.71-0.78) | 1.29 (1.04-1.34) | 1.74 (1.61-1.87), or 2.4 times the peer | 3 times |
| The same at COST 10, where the peer does 0.59 (0.57-0.60) | 0.85 (0.77-0.88) | 0.94 (0.91-0.98), or 1.6 times the peer | 2 times |
| Efficiency at COST 100 | 82% (82-83) | 87% (86-87) | 90% |
| Efficiency at COST 1000 | 92% (90-92) | 93% (91-94) | 95% |
| CPU for a call at COST 0, over all nodes | 17 µs (16-22) | 13.3 µs (12.3-14.0) | 8 µs |
| Bytes written for a call at COST 0 | 996 (917-998) | 286 (285-295) | 300 |
| Efficiency of `bin/knotwork stress`, from cold | 68% (61-69) | 71% (71-74) | 80% |

## Other programs

`verify/bench/unseen/Fresh.java` has five programs that a model wrote from the manual after the tuning, to show whether the gains carry over.
Build it as the README does, and run `knotwork run fresh.jar KIND CORES SECONDS SEED`. Figures are shares of the bound, which was 8.4 s on one machine and 17 s on 800 cores. The client's start counts.
The goal is 75% on one machine, and on 800 cores it is 70%, or 60% for `hot`.

| Kind | Program | 0.1.0, on one machine | Now, on one machine | Now, on 800 cores |
| --- | --- | --- | --- | --- |
| `skew` | Most calls take a microsecond, and a few take milliseconds. | 68% (64-70) | 70% (70-72) | 66% |
| `tree` | One root has a lopsided tree of plain calls of 0.3 ms. | Under 34% | 67% (64-68) | Under 47%. It was stopped after 36 s. |
| `hot` | Every call reads a few shared results of 100 KB to 5 MB. | 52% (40-53) | 61% (58-61) | 46% |
| `refs` | The inputs are 5,000 small `Ref`s. | 62% (60-63) | 79% (77-79) | Under 47%. It was stopped after 36 s. |
| `argument` | One large immutable argument goes to every call. | Under 34% | 72% (70-74) | 70% |

    mvn -q -DskipTests -pl verify/bench -am package
    bin/shapes --cold vectors
    bin/shapes plain-calls plain-full

| Measure | 0.1.0 | Now | Goal |
| --- | --- | --- | --- |
| Calls that each return 2,000 doubles | 45% | 69% (69-70) | 75% of the bound |
| Time of plain calls, over that of `map` or `fork` | 8 to 44 times | 1.1 to 1.2 times | 1.5 times |
| What looking ahead for them costs a full cluster | | 1.7%, in runs of 2.3 s | 1% |
| Time of [the Strata model](../examples/swaps) (`bin/swaps 32`), over a parallel stream's | 4 times | 5.0 (5.0-5.2) cold, 1.31 (1.25-1.32) with warm workers, and 0.72 (0.67-0.73) when all is saved | 1.3 times, and 0.3 when all is saved |
| Its efficiency on 256 cores | Not measured | Not measured | 75% |
| One large immutable argument passed to every child | 12 times slower | 1.1 times a `Ref` (†) | As quick as a `Ref` |
| Parents that each hold 8 MB while they wait | Out of memory | 76%, and 44% on a new cluster (†) | 60% of the bound |

## Top-level calls

    java -cp 'verify/bench/target/classes:knotwork-api/target/*:knotwork-client/target/*' dev.knotwork.bench.TopLevel

One client fetches the saved results of two million calls. The cluster has 3 coordinators and 8 workers of 2 slots, on one machine of 32 cores. These figures are from a one-off form of that program, as the median of three runs and the range.

| Way | Million calls a second | The client's thread, for each call |
| --- | --- | --- |
| `mapRange` | 1.59 (1.54-1.60) | 0.11 µs |
| `mapRange` with a consumer | 0.77 (0.72-0.81) | 1.2 µs |
| `map` of a list | 0.60 (0.54-0.65) | 1.5 µs |
| `map` of a list with a consumer | 0.44 (0.43-0.44) | 2.2 µs |
| `Knotwork.map` in `main`, from a cold start | 0.43 (0.43-0.47) | |

A consumer costs about a microsecond, since the client looks for a changed default or static field before each result.

## Sharing and reruns

Users get [shares](../docs/sharing.md#shares) of every worker's time. `bin/week` plays large runs back to back for 30 minutes, while 60 clients edit their jars and results expire.

    bin/shapes rerun analysts two-runs
    bin/week

| Measure | 0.1.0 | Now | Goal |
| --- | --- | --- | --- |
| A rerun after 1% of the inputs change, over the first run's time | 3% | 3.1% (3.0-3.4) | 5% |
| The same for `refs`, where the client's start is most of the rerun's 1.5 s | 17% (16-20) | 14% (14-15) | 5% |
| p99 of small calls beside a full load | 94 to 900 ms | 274 ms, in [`bin/week` on 13 small machines](the-tail-of-small-calls.md). It was 241 ms in the 18 minutes that had a separate hub. | 250 ms |
| Memory over `bin/week` | Grew by 45 to 60 MB for each jar | Live heaps flat over 1,382 versions, and metaspace between 297 and 462 MB with no trend. Two coordinators' resident size rose by 100 MB. | Flat |
| First answer from an edited jar with 100 MB of libraries | Over 5 s | 1.67 s (1.51-1.80) (†) | 1.5 s |
| Stopping a cancelled call that never returns | Never | 1.5 s, or 4 s inside the JDK, by design | 5 s |
| The error for endless recursion | 31 to 60 s | 7 to 16 s, or 26 to 30 s if each call makes two plain calls (†) | 10 s |
| A saved answer from Python (`python/time_saved.py`) | A new JVM for each | 10.0 to 10.3 ms | Under 10 ms |

## What limits the missed goals

| Goal | Limit |
| --- | --- |
| COST 1000 on 800 cores | The run was short and cold. Once the cluster was full, slots had 96.5% of the cores. |
| Workers of one core | Each spends part of its only core on compiling and scheduling, and at COST 100 hubs' threads peaked at 98%. |
| Four stripes | The 32 workers' scheduling threads were nearer to full than any server's. |
| `tree` and `refs` on 800 cores | Both fill the cluster, and then empty it slowly, with no server full. A worker looks ahead for plain calls only when its own slots are idle, which may hide work from the others. |
| `skew` on 800 cores | Its last seconds are nearly all duplicates, and on a smaller cluster the hubs set their pace. |
| `hot` on 800 cores | Every worker must receive all 840 MB, and calls that have begun cannot move. |
| One machine, shortest calls | A call costs a worker's scheduling thread 3 µs, its slots 5.6 µs and the servers 5 µs. No one part is most of it. |
| p99 of small calls | Workers' full collections take about 200 ms, and hubs inside small coordinators are slow. |
| Cold runs | Every JVM compiles the same code, and loads and weaves the program's libraries. |
