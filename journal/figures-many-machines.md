# Figures of release 0.1.0 on many machines

These runs were made up to that release. [The manual](../docs/performance.md) has the current figures.

The goal is 90% efficiency on 800 one-core workers, with calls of about 1.5 ms. **Two runs on 800 machines reached 89.5% and 92.0%**, each over more than
two minutes. That is 401,000 and 410,000 results a second, or a full night in 2.8 hours. The goals of 480,000 and 2.5 hours are missed, because a call takes 1.8 ms on these
cores. With 986 workers the rate was 476,000, which is a night in 2.4 hours. No whole night has been run.

![Efficiency against the number of workers](plots/by-workers.svg)

## Separate machines

Each row is one run of the stress model at COST 1000, with the right digest. Without faults, executions equalled distinct calls.

| Workers | Their JVMs had worked for | Distinct calls | Time | Calls a second | Efficiency | Least busy worker, over the mean | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 38 | Over a minute | 2.0 million | 100 s | 20,300 | **93.4%** | 99.4% | 0.1 s |
| 202 | 25 s | 2.0 million | 23 s | 87,300 | 84.4% | 97.7% | 0.1 s |
| 202 | 25 s | 10.2 million | 110 s | 92,200 | 90.9% | 98.6% | 0.1 s |
| 202 | 1 minute | 14.1 million | 148 s | 94,900 | **91.8%** | 98.7% | 0.1 s |
| 800 | 25 s | 10.0 million | 28 s | 362,000 | 81.3% | 95.5% | 0.1 s |
| 800 | 1 minute | 53.0 million | 132 s | 401,000 | **89.5%** | 96.8% | 0.1 s |
| 800 | 2 minutes | 52.6 million | 128 s | 410,000 | **92.0%** | 96.7% | 0.1 s |
| 800, with faults | 3 minutes | 29.9 million | 78 s | 385,000 | 89.6% of what was left | | 0.5 s |
| 986 | 25 s | 10.1 million | 23 s | 438,000 | 79.8% | 94.8% | 0.1 s |
| 986 | 1 minute | 28.2 million | 59 s | 476,000 | 86.9% | 96.2% | 0.1 s |

- **Where the rest goes.** Slots were in calls for over 99% of each long run, so the loss is on each worker's own core. A new one-core worker spends about 8 s of its first two minutes
  compiling, which probably explains the 89.5%. In the warmer run, four sampled workers gave 1.4 to 2% of their core to the scheduler's thread, and under 0.3% to compiling.
- **Servers.** Coordinators and hubs added 92 cores to the 800, which is 11.5%. With them counted, the two long runs come to 80.3% and 82.5%. The nine that were sampled were 19 to 45% busy.
- **Faults.** Eight workers shared their core with nine busy loops, and are counted as a tenth each. Half way, 41 workers and the control leader's coordinator were killed. The goal allows 10% more time
  beyond the capacity lost. The run took none more than the 132 s one, and 2.7% more than the warmer one. A stall is the time between two answers, so it can hide a pause of one shard.

| Benchmark | 38 workers | 202 workers | 800 workers | Goal |
| --- | --- | --- | --- | --- |
| `fill`: one top-level call has 95% of the slots busy, with its code still to load | 0.57 s | 0.74 s | 1.08 s | 5 s |
| `hot-key`: 20,000 calls need one key | 1 execution | 1 execution | 1 execution | 1 |
| The busiest hub's and shard's requests then, over the mean | 1.40, 1.02 | 1.12, 1.03 | 1.12, 1.02 | Under 2 |
| `hop`: a saved hop in a chain | 11 ms | | | |
| `fork-join`, `hot`, `million-map`, `tree`: percent of [the bound](figures-shapes.md) at the client's speed | 82, 78, 61, 60 | | | 80 |

Smaller calls on the 38 workers show what the coordinators can carry. The full night needs 480,000 a second.

| COST | Calls a second | Time | Slots in calls | Limit |
| --- | --- | --- | --- | --- |
| 100 | 184,000 | 22 s | 96% | The workers, at 84% efficiency |
| 10 | 754,000 | 8 s | 64% | |
| 0 | 968,000 | 11 s | 17% | Probably the 4-core coordinators: one was 80% busy, over half of that in the network |

### Method

Start the nodes as in [deploying](../docs/deploying.md), with default settings. Then:

    java -cp "lib/*" dev.knotwork.stress.BareThreads 10     # on all workers at once, before and after
    knotwork stress --warm-up 25 --portfolios 40000 --scenarios 5 --cost 1000 --json
    knotwork stress --portfolios 40000 --scenarios 26 --cost 1000 --json
    knotwork run knotwork-bench.jar 800 fill hot-key

- **Efficiency** is the run's `rounds` a second, over the sum of the rounds a second of `BareThreads`. The sums before and after differed by under 1% on 800 workers and under 3% on 202, and
  their mean is used. The 986, and the 110 s run, have only a sum from afterwards. The `efficiency` that `stress` prints assumes workers as fast as the client, and was off by up to 9 points here.
- **Machines.** AMD EPYC virtual machines: five coordinators of 8 cores, 13 hubs of 4 (four hubs for the 202), and workers of one core and 4 GB. Of the 202 and the 986, ten workers
  shared five two-core machines. The fastest worker was 1.7 times the slowest. Traffic went through tunnels that use each machine's own cores.
- **Commits.** The 800 and the 986 ran `813c933`, and the 202 ran `3776a21`. The 38 ran the older `6ffadd1`, with no separate hubs and two coordinators of only 4 cores.

## 800 workers on one machine

    mvn -q -DskipTests -pl verify/bench -am package
    CROWD=190 bin/rehearse 800 verify/bench/trials 800 8000 2

`bin/rehearse` starts real coordinators, ten hubs, and workers that each have their own link, threads and caches. `CROWD` of them share a process,
and their calls sleep in place of computing. On 32 cores the calls must be eight times longer, so it tests 800 links and their markets, and not the night's rate.

| At `15ec7af`, one run each, on a machine with some other work | Result |
| --- | --- |
| 4.0 million calls, each executed once | 73 s, 84% efficiency, and the least busy worker at 94% of the mean |
| The same, with 40 workers and the control leader killed half way | 69 s on warmer JVMs, and a longest stall of 0.25 s |
| `fill`, with code to load and then without | 1.6 s, 0.12 s |
| `hot-key` | 1 execution, with the busiest hub at 1.21 of the mean |

Sleeping calls cost their worker nothing, a reserve slot can sleep beside a long one, and a collection stops 190 workers at once. So its efficiency is only a rough guide.

## 800 workers, simulated

The [simulator](../verify/sim/README.md) runs the real scheduler, hub and shard logic at the night's full rate, with 10 hubs and round trips of 1.5 ms. Each frame takes 150 µs
of a worker's core and 26 µs of a server's thread. Raft is modelled. The run is 8.0 million calls at COST 1000, on seed 1, so its start and end weigh far more than in a night.

| `bin/simulate`, at `15ec7af` | Time | Capacity used | Lost | Least busy worker, over the mean |
| --- | --- | --- | --- | --- |
| `night` | 16.4 s | 90.8% | 1.5 s | 97% |
| `rough-night`: 1% of workers are ten times slower, and 5% and a coordinator lose power | 19.1 s | 81.6% | 3.5 s | 93% |

The faults cost 2 s. The busiest hub's thread is 77% busy, and the busiest coordinator's 52%.
