# Figures of release 0.1.0 on one machine

These runs were made up to that release. [The manual](../docs/performance.md) has the current figures.

This page has the figures from one 32-core machine. [Clusters of many machines](figures-many-machines.md),
[other shapes of program](figures-shapes.md) and [storage](figures-modules.md) have pages of their own.

## The stress model

Knotwork syncs each result on three of five coordinators. The peer, a port of the model to Hazelcast 5.7 that is not in
this repository, keeps it in the memory of three members. A cell gives the median of three runs, and then the worst and the best.

| COST | Work in a call | Knotwork | Goal | Peer | [Baseline](baseline.md) |
| --- | --- | --- | --- | --- | --- |
| 0 | none | **1,270,000** calls/s (1,169,000-1,315,000) | Twice the peer: missed, at 1.7 times | 726,000 (692,000-780,000) | 270,000 (241,000-276,000) |
| 10 | 17 µs | **865,000** calls/s (786,000-876,000) | Twice the peer: missed, at 1.5 times | 594,000 (583,000-606,000) | 403,000 (342,000-427,000) |
| 100 | 175 µs | **84.9%** efficiency (84.3-87.2) | 87%: missed | 79.1% (76.5-79.4) | 53.2% (51.3-58.4) |
| 1000 | 1.7 ms | **92.3%** efficiency (91.8-93.6) | 90%: met | 85.4% (85.3-87.5) | 70.1% (58.8-71.7) |

A busy host costs both systems much. On such a one, taking turns at `d172de3`, Knotwork did 826,000 and 1,026,000 calls a second at COST 0 against the peer's 492,000, and 682,000 and 727,000
at COST 10 against 461,000. Its efficiencies were 72.5 and 74.5% at COST 100 against 71.3%, and 84.1 and 87.8% at COST 1000 against 84.9%.

![Efficiency against the size of a call](plots/by-call-size.svg)

Bare threads that only compute reach 99% on this machine. Whole scenarios dealt to bare threads, with local caches and
nothing saved, are what a user could reach by hand: 105 million calls a second at COST 0 (in a run of 0.6 s),
1.63 million at COST 10, and the whole machine at COST 100 (measured as 101%). The last two are the best of four runs. The other three gave
850,000 to 900,000, and 37 to 50%, for a reason that is not known.

### Method

    SECONDS_EACH=14 bin/bench
    java -cp "app/stress/target/classes:knotwork-api/target/classes" dev.knotwork.stress.BareThreads 3
    java -cp "app/stress/target/classes:knotwork-api/target/classes" dev.knotwork.stress.BareThreads SEED 1000 32 100

- **Hardware.** An otherwise idle VM with 32 virtual AMD EPYC cores (family 25), 125 GB, one ext4 disk and JDK 25.0.3. A round of
  the model's work takes 1.86 ns. The host has other tenants. The later sections used VMs of the same kind.
- **Cluster.** Commit `17de3f4` with the defaults: five coordinators, three shards and five workers of seven slots, with TLS and syncing on.
  Each cluster, the peer's too, first warms up on other seeds.
- **Runs.** 1,000 portfolios under 282, 184, 45 and 6 scenarios took Knotwork 11 to 19 s. The peer took turns with it on the same machine, with 180, 150, 40 and 5, and took 13 to 17 s. The baseline, `dd4baa9`,
  had 121, 79, 20 and 3, and took 9 to 29 s. It ran in earlier sittings, on a like machine.
- **Checks.** Every run had a new seed, gave the right digest, and executed each distinct call exactly once.
- **Efficiency** is the work of the distinct calls over all 32 cores' time, from the first submission to the last answer.

### What limits the missed goals

What each distinct call cost in three runs at `5a276bb`, from `/proc`. Today's code takes about a tenth less CPU at COST 0.

| COST | CPU of five coordinators, with their hubs | CPU of workers, beyond the call's work | Written to the disk | The disk was busy | Baseline's coordinators, in one run |
| --- | --- | --- | --- | --- | --- |
| 0 | 10-12 µs | 9-10 µs | 960-1,030 bytes | 75-80% | 30 µs |
| 10 | 9-11 µs | 8-9 µs | 940-1,010 bytes | 57-68% | 23 µs |
| 100 | 10-13 µs | 10-14 µs | 780-870 bytes | 14-16% | 67 µs |
| 1000 | 36-46 µs | 36-54 µs | 970-1,060 bytes | 5-10% | 480 µs |

- **COST 0.** The one disk takes ten copies of each result: five in Raft logs and five in stores. With the folders on tmpfs the rate was
  [about 15% higher](coordinator-cost.md#writing-each-result-once), with 26 of the 32 cores busy.
- **COST 10.** Twice the peer leaves 10 µs beside a call's work, and the system spends about 16. The profile is flat, and much of it is
  [waiting for memory](cache-misses.md).
- **COST 100.** The goal leaves 26 µs for the nodes, the client, and idle cores at the start and the end. The nodes alone take 20 to 28,
  in equal parts for coordinators and workers. The disk plays no part.

The journal has what was tried in [coordinators](coordinator-cost.md), [the store](store-cpu.md), [links](link-cost.md) and
workers' [hand-offs](hand-offs.md) and [slots](worker-cpu.md).

## Where the coordinators saturate

    bin/saturate 1
    bin/saturate 2

Each of five coordinators is held to one or two cores. Two separate hubs, the workers and the client get the other 27 or 22, and all share
one disk. A cell gives the results saved each second in runs of 10 to 24 s, and how much of its cores the busiest coordinator used.
The first column is one run at `17de3f4`, and the second is two at `5a276bb`.

| COST | One core each | Two cores each |
| --- | --- | --- |
| 100 | 139,000, 37% | 113,000 and 115,000, 14% |
| 30 | 417,000, 61% | 332,000 and 323,000, 34% |
| 10 | 831,000, 83% | 690,000 and 704,000, 53% |
| 0 | **767,000**, 96% | 905,000 and 843,000, 75% |

**Five coordinators of one core saturate at about 800,000 results a second**. At `5a276bb` two runs gave 640,000, and the host may account for some of the gain.
The full night needs 480,000. Three of the five are then full, which matches the three shards, and the other two are 65% busy.
With two cores each they had CPU to spare, so their limit is higher than this machine can show. At COST 0 a result costs 5 to 7 µs over all five.

### Ten times the night, on paper

This is arithmetic from the figures above, for 4.8 million results a second.

| Each coordinator would need | Because |
| --- | --- |
| 16 cores, 16 shards and separate hubs | At 7 µs a result, each is busy on about seven cores. Leaders do more than their share, and a shard has one thread. |
| A disk that writes 1 GB/s | Each writes about 200 bytes for a result. A disk of 150 MB/s stops near 750,000 a second, long before eight cores do. |

Much beyond that, keys would have to be split among several sets of coordinators, which Knotwork does not do.

## Reruns and sharing

    mvn -q -DskipTests -pl verify/bench -am package
    bin/shapes rerun analysts analysts analysts two-runs

The first figures in each row are from `1806bc9`, on one default cluster. Those in brackets, and the last row, are from `5a276bb`. Answers and counts of executions were exact.

| What | Measured | Goal |
| --- | --- | --- |
| A rerun of 969,600 calls after 1% of the inputs change, which affects 1.6% of the calls | 2.9% of the first run's 36 s (4.9%, 4.8% and 2.6%) | Under 5%: met |
| Small calls from 60 clients, beside a run that fills every slot: p99 of about 2,100 calls | 129 and 94 ms (900, 144, 98 and 101). Medians were 59 to 64 ms, and the worst call took 1.2 s. | Under 250 ms: missed in one run of six |
| What that run loses beyond the work that they add | 2.4% twice (3.6%, 4.4%, 3.4% and 2.2%) | Under 5%: met |
| Two large runs at once | 50.0% each | Equal shares: met |

The cause of the 900 ms is not known. On a busy cluster each level of a small call can [wait up to 20 ms](coordinator-cost.md#kept)
to share a Raft entry, which keeps the large run's loss down.

## Two cores

    taskset -c 30,31 bin/knotwork stress

Three runs at `1806bc9` took 27 to 29 s from start to stop, of which 18 to 20 s were timed, at efficiencies of 47%, 48% and 52%. Seven cold JVMs
share the two cores, and [much of their time](few-cores.md) goes to compiling and to unoptimized code.

## Memory over half an hour

    knotwork stress --portfolios 40000 --scenarios 105 --cost 15      # bin/soak does the like on one machine

One run of 36 minutes on eight small machines, at `6a0458a`: five coordinators, a hub and three workers with four slots in all. It saved 213 million
results at 99,000 a second, gave the right digest, and ran each call once. A cell is the largest heap after a full collection and the largest resident size, in MB.

| Minute | 5 | 11 | 17 | 23 | 29 | 35 |
| --- | --- | --- | --- | --- | --- | --- |
| Coordinator | 135, 1,928 | 128, 2,020 | 142, 2,228 | 146, 2,671 | 157, 2,488 | 166, 2,390 |
| Hub | 117, 830 | 116, 895 | 116, 813 | 116, 886 | 115, 718 | 115, 800 |
| Worker | 128, 2,686 | 123, 2,134 | 124, 2,427 | 124, 2,081 | 125, 1,733 | 125, 2,352 |

A coordinator grows by design, by [1.65 bytes a result](store-index.md), which is 350 MB here. Its heap moved between 100 and 166 MB, and was 77 MB once the cluster was idle.
