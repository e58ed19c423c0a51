# The night on 800 cores

## The problem

With calls of 170 us, release 0.1.0 ran 800 cores at 22%, because hubs and coordinators stopped between 1.0 and 1.4 million results a second.
[The roofline](roofline.md) led to three changes: [stripes](stripes.md), [three writes](three-writes.md) and [flat claim tables](lone-claims.md). This entry has what they did across machines.

All machines are AMD EPYC VMs with round trips of about 3 ms, whose traffic goes through tunnels that take one to two cores of a busy server. Each row is one run with the right digest.

## Finding each limit, on 32 workers of 8 cores at COST 10

| Build | Stripes | Hubs | Results a second | What was full |
| --- | --- | --- | --- | --- |
| 9189db25: flat tables, five copies | 1 | 4 of 8 cores | 1.28 M | A shard's thread, at 89% |
| The same with three writes | 2 | The same | 1.94 M, then 2.36 M | The hubs' threads, at 98% |
| The same | 2 | Two processes on each | 2.82 M | The hubs' networks: 174 MB/s in and 212 out |
| d0449062 | 1 | 14 of 4 cores | 1.49 M | Not profiled |
| d0449062 | 2 | The same | 2.94 M | Not profiled |
| d0449062 | 4 | The same | 3.73 M, then 4.11 M | Not profiled. Slots were in calls for 44% of the time. |
| Hazelcast, on workers of the same kind | | | 1.55 M | Its digest was not compared. |

The first three rows had 10,000 portfolios, as the peer did, and the next three 40,000. So three writes by themselves are not isolated here: 1.28 to 1.49 M has other changes in it.
We had expected the coordinators to be the limit throughout. Once there were two stripes it was the hubs, first by their one thread and then by their bytes, 547 a result.
That is why a hub now runs several loops, and why ten small machines were used below in place of five large ones.

## 100 workers of 8 cores

Commit aeca3c29 with the fix of cd29ca90. Two stripes of five 8-core machines, and ten hubs of 4 cores, which add 15%.
All workers together burned 383 and 391 billion rounds a second, before and after. Efficiency is against the mean.

| Run, in order | Distinct calls | Time | Calls a second | Efficiency | Slots in calls |
| --- | --- | --- | --- | --- | --- |
| COST 100, after 12 s of warm-up | 40 M | 22.4 s | 1.80 M | 43% | 53% |
| COST 100 | 80 M | 33.8 s | 2.38 M | 56% | 66% |
| COST 100 | 201 M | 59.9 s | 3.36 M | **79%** | 88% |
| COST 1000 | 14 M | 34.8 s | 412,000 | **97%** | 97% |

- **A new cluster takes about a minute to reach its rate.** No thread was full in the first run, but system time was high on every server: the kernel was touching the heaps for the first time, and idle slots sent many small frames.
  In the third run the middle 45 s went at 3.6 M a second. Pre-touching the heaps was not tried.
- **What is left.** Shards' threads were 60 to 80% busy and hubs' 65%. With 1.3 million claims open at 2.7 M a second, a claim lived about half a second, so workers' windows were at their cap. Collections paused the control leader for up to 240 ms and hubs for up to 190.
- The COST 1000 run reported 183 executions too few, and two runs below reported up to 3,393 too few. The control leader dropped a worker's report whose count of requests had fallen. After that fix, four runs at d0449062 reported exactly their distinct calls.

## Losses at the peak

Five workers, a hub, and both machines of two coordinators with their disks were killed during a run of 202 M calls at COST 100.

| Cluster | Time | Longest wait between answers | Note |
| --- | --- | --- | --- |
| Just after three programs had been cancelled | 120 s | 0.8 s | It began with 96 workers and crawled for 35 s before any fault. By its end two disks were short of room. |
| New, after one warm-up of 18 s | 74.9 s | 0.6 s | New shard leaders came within 0.3 s. The rate was the same after the losses as before. |

The second is 21% over the 62 s that the capacity lost would explain, against a goal of 10%. That cluster was colder than the one that ran in 59.9 s, so some of the gap is not the faults', and we do not know how much.
Why the first crawled was not found.

## Programs that were not tuned on

`Unseen.java`, each from a new jar with the client's start counted, and sized to about 20 s.

| Kind | Result | Why |
| --- | --- | --- |
| `tree`, 53 M calls | 24.2 s, 85% | |
| `argument`, 9.6 M calls | 31.0 s, 80% | |
| `skew` | Not finished in 55 s | Its 160 M requests are scattered, so no cache helps, and nearly each one reaches a shard. |
| `refs` | Not finished in 55 s | A `map` in `main` passes one new `Ref` to each call. Encoding waits for that content to be durable, item by item: 522 calls in 14 s. The call should be held back in place of the thread. |
| `hot` | Not finished in 55 s | By arithmetic: 100 workers each need much of 2.5 GB, which 20 machines need 52 s to send. |

The wait in `refs` had a small cure. A `map` already goes over to running its items side by side when they are slow, but in `main` only the lambda was timed, and not the sending of its call.
With the sending counted, 3,000 small `Ref`s took 0.6 to 1.8 s in place of 10 to 32 s, in four alternating runs of each on a busy machine, and a map of 600,000 plain items was unchanged.
`refs` then finished on 8 slots at 47% of its bound, and its rerun took 4.5% of the cold time. It has not been run on 800 cores since.
