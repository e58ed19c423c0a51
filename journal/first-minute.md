# The first minute of a new cluster

## The problem

[On 800 cores](the-night-on-800-cores.md), three runs at COST 100 on a new cluster gave 43%, 56% and 79%. No thread was full, and a real night gets the first run.

We traced smaller clusters that put the same load on each worker, hub and shard: a fifth (20 workers, 2 hubs, 2 shards) and a half (50 workers, 5 hubs, 5 shards).
Each node logged its threads' CPU, its page faults and its collections, and each worker its window. All figures are single runs on AMD EPYC VMs, whose hosts took up to a
fifth of some servers' time. These runs last about 20 s, of which about 3 go to filling and emptying the cluster, so their efficiency understates a night's.

## Four causes

### Fresh pages

The first write to a megabyte costs these VMs about 3 ms. The servers' live heaps were 100 to 250 MB, but the collector kept enlarging the young generation, to over 2 GB, and every
page of that was new. Clearing pages was 35% of a coordinator's CPU in its second run. It came in bursts on the shard's one thread, and in the hubs' collections.
A restart begins it again, since the VM hands free pages back to its host.

| A fifth, from cold | Hub's pauses: total, longest | Coordinator's | Efficiency |
| --- | --- | --- | --- |
| As it was | 1,129 ms, 282 | 288 ms, 92 | 64% |
| Young generations fixed, with the new admission below | 666 ms, 129 | 203 ms, 67 | 66% |
| Young generations fixed, and heaps touched at the start | 284 ms, 41 | 56 ms, 14 | 63%, spoiled |
| The next run on that cluster | 361 ms, 38 | 34 ms, 15 | 82% |

The third run was spoiled by the trial itself. Workers' child processes inherited the flags, and spent ten seconds touching 3 GB each. Its slots were otherwise the least idle.

Servers now start with a touched heap (`large-server.args`). Workers do not use `AlwaysPreTouch`, since it would slow their restart and touch gigabytes in one pause when a program needs memory.
They start with a large eden, which a background thread touches. Their system time in the steady part of a cold run fell from about 35% of a core to about 20%, on different clusters.
`bin/knotwork` applies these only when the operator has set no heap size, because a fixed size would contradict a smaller `-Xmx`. `up` does not apply them.

We feared that touching would lengthen pauses when a hub's cache of large values grows. A program that churned 1.5 GB of such values paused for at most 0.7 s with these settings, and 3.6 s without, on a busy machine.

The index's tables are off the heap, and had the same fault: making the second one took the thread that applies entries about 0.7 s, and cost the cluster 15% of two seconds.
`NextTable` now makes them in the background. That and the hubs' lower limits on inlining were not measured by themselves across machines.
The page cache is still fresh memory, which costs each log's writer about a tenth of a core.

### The window hid the mean round trip, and not the pauses

A worker held about 45 ms of work, and the mean round trip was 25 ms. Any longer pause at any shard or at its hub emptied every slot. While there is plenty of work, the window now covers twice the worst recent round trip.

| A half, from cold, with touched servers | Steps in the window | Idle CPU on workers, once full | Time |
| --- | --- | --- | --- |
| Twice the mean | 7,000 to 9,000 | 6 to 15% | About 31 s. It [crawled](#the-crawl) later. |
| Twice the worst | 15,000 to 16,000 | Under 1%, after 7 s | 23.5 s, or 73% |

In the second, slots had 90% of the CPU, and 93% of their samples in another run were the model's own work. That is about 84% once the cluster is full.

On one machine the same rule did harm, since a server's pause idles no core there. In three alternating clusters of each kind on a busy machine, a call at COST 100 took 220 to 248 us of CPU with this entry's
changes to the window, and 191 to 215 without. So a worker whose cluster is on loopback keeps to the mean. Commit a7f76f74 has the rule everywhere.

### Admission counted calls that were under way

A client kept 2.5 s of top-level calls unanswered, at the rate at which they had been finishing. While a run starts, a deep call takes about that long, so nearly all of them were with workers: 17,316 of 18,492
in one sample. The queue was empty, workers went over to stealing and to small frames, and the rate, and with it the limit, grew slowly. Dealt calls no longer count. On a fifth the queue then
lasted from the sixth second, where it had come and gone until the sixteenth. The client's own limit is doubled to 524,288, since a half had 240,000 unanswered at its peak.

Workers made it worse. They took their steps for each task from tasks that had only just started, and so asked for 20 times too many. Counting only tasks that have ended lowered
the most that a worker held from 5,500 to 2,000, though on different clusters. Our first cure, a limit of twice the number of ended tasks, was in the run that held 5,500: small portfolios end at once.

### Tasks were paced at half of what a full window can take

A worker starts one window's worth of tasks in two round trips. That is right while the window is two round trips wide. At its limit it is narrower, and turns over in one.
At COST 10, ten workers each started 150 tasks in 52 ms, which was exactly their rate of 3,100 a second. Their slots idled half of the time, and no thread anywhere was over 60% busy on average.
This probably also held the first runs on 800 cores, where round trips were longer, and the run with four stripes.

Tasks are now sized by the window that is wanted, up to three times the limit. One worker of three slots, behind a proxy that added 24 ms, ran twice on each of two clusters at COST 10, on a busy machine:

| Calls a second | First run | Second run |
| --- | --- | --- |
| Before | 27,900 and 31,900 | 42,600 and 42,600 |
| After | 41,900 and 47,200 | 59,800 and 71,300 |

We had blamed the limit on claims, and expected to need fewer bytes and less CPU for a result. Neither was the limit at these rates, so keys by position and answers of one bit were not built.

## The crawl

One run on a half slowed by a fifth after 15 s, and then took 8 s over its tail. One shard's thread was full, on a VM whose host took a fifth of its time, while the other four were half idle. Its commits were
answered late, so more of its keys gained a second waiter and left the [short cut](lone-claims.md), which made each dearer. The earlier crawl on 800 cores may have been the same, but it was not traced.

With `--shards 10`, the busiest shard's thread fell from 57% to 31% at the same rate, for about 5 points more of a core in sockets. So a stripe that runs near 1.8 million results a second should have ten.
The default is unchanged, because a coordinator that comes back empty must arrive at the same number as its cluster.

## Losses at the peak

On a half, two workers, a hub and two of the five coordinators were killed 9 s into a warm run. It took 28.6 s, at 75% of all the workers' capacity, or 78% of what was left. No answer waited over 0.5 s.
The first two seconds after the losses ran at 60%, and the next six at 90 to 95% of the earlier rate. A profile showed a tenth of a shard's thread looking up crash counts, which `CrashCounts` now screens. No run without faults was made on the same warm cluster. The coordinators did not come back, so catching up was not tried.
