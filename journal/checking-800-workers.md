# The recorded check on 804 workers

No record of single answers had been taken on separate machines since replication was replaced and stripes were added. Someone who wrote none of that code ran
[the harness](../verify/faults/README.md#on-a-running-cluster) once, at e27a830b. **All eight checks held. The stress model missed both of its goals on these one-core workers**, and
[a small rehearsal broke P4](#a-rehearsal-that-broke-p4).

## The cluster

There were 825 AMD EPYC virtual machines: 804 workers of one core and 4 GB, ten coordinator machines of 8 cores in two stripes with `--shards 10`, ten hubs of 4 cores, and a client of 8.
Traffic went through tunnels that use the machines' own cores. Each coordinator's folder was on a volume of 8 GB that drops unsynced writes when the power is cut.

The workers skipped `cache-classes`. Each patched its JDK at the first start, in 8 to 27 s with a median of 15. A restart took 2.6 s at the median, and 4.8 s at most.

## Each promise

    bin/faults load --scale --content --seconds 240 --seed 568154

| | Promise | What the record shows |
| --- | --- | --- |
| P1 | The right value, or an explicit error | 624,265 values were right, 229,000 of them received by parents. The 64 unplanned errors all came in the outage, for calls that had not been accepted. |
| P2 | A result that anyone received stays | All 247,232 were read again at the end, after the lost disks and the power loss. |
| P3 | Concurrent calls share one result | 14,932 calls had concurrent callers, and 519 calls ran more than once. Nobody saw a second answer. |
| P4 | Accepted calls finish, and lost work moves within 10 s | Of 148,766 accepted calls, all finished but the 125 that were cancelled. The longest reassignment was 5.4 s, after the power loss. |
| P5 | Overload refuses new calls, and drops none | Two floods had 22,758 calls refused, in 52 ms at the median and 117 ms at p99, and 84,742 accepted. |
| S1 | A hot key runs once | 22,000 requests caused one execution. `status` showed 808 requests at the hubs, and 10 at the shard. |
| S2 | Waiting parents do not deadlock | 919 trees twelve deep finished. The workers' peaks add up to 37,600 waiting parents, on 804 slots. |
| S3 | A lost worker's crowd is answered | With 64,324 callers attached, the call ran again after 0.28 s. |

The same record covers some of the manual's narrower promises: saved exceptions, `Ref`s, streams, cycles, failures of circumstance, cancelling, clients that leave, and telling callers of an outage.
116 workers opened a port to serve content, but no fault was aimed at them. Damaged files, slow or full disks and `forget` were not tried here.

## Each fault

| Second | Fault | Slowest short call | Notes |
| --- | --- | --- | --- |
| 0 to 73 | None, but the first flood | 4.9 s | The median was 0.4 s throughout, since most are probes of 300 ms. |
| 74 | Both machines of two coordinators were killed, the control leader among them. They started again at 80, empty. | 2.7 s | Each had held about 215 MB. All had caught up by second 91. |
| 106 | The crowd's worker was killed. | 1.8 s | A call took 3.7 s at second 123, with no fault on. |
| 141 to 167 | A third coordinator, a hub and 50 workers were cut off. | 3.5 s | The cut spread over 7 s, and its hub gave up 75 workers. Every majority now needed one of the two that had been emptied. The second flood came at 150. |
| 192 to 198 | All but the client lost power. | 8.4 s from the heal | Calls were answered until second 197, by when half of the workers had gone. So the coordinators were less busy than usual when they lost it. |

**The last figure depends on where the outage is said to end.** A script wrote `healed` as soon as `status` showed a worker and a majority in each stripe. The logs give earlier moments:

| Clock starts when | Second | Longest reassignment | Slowest short call |
| --- | --- | --- | --- |
| The coordinators were launched | 207.5 | 10.0 s | 13.0 s |
| A majority in each stripe listened | About 209.3 | 8.2 s | 11.2 s |
| Control had a leader | 210.6 | 6.9 s | 9.9 s |
| `healed` was noted. The last shards had their leaders 0.1 s later. | 212.1 | 5.4 s | 8.4 s |

The promise limits reassignment, once a majority can vote, and that held. One call would have exceeded the harness's stricter limit on whole calls, had the clock started at the second row.
That call passes new `Ref`s to twelve children, and every worker was a new JVM on one core with no cache of classes.

## The stress model

These runs followed on the same cluster, in this order, with 40,000 portfolios. Every digest was right, and no call ran twice.
`BareThreads` gave 391 and 388 billion rounds a second over all workers, before and after, and efficiency is against the mean. The servers add 15% to the cores.

| Run | Distinct calls | Time | Calls a second | Efficiency | Goal |
| --- | --- | --- | --- | --- | --- |
| COST 100, as a warm-up | 20 M | 11.9 s | 1.69 M | 40% | |
| COST 1000 | 16 M | 46.9 s | 344,000 | 81% | 95% |
| COST 100 | 162 M | 64.0 s | 2.53 M | **59%** | 80% |
| COST 1000 | 30 M | 80.3 s | 378,000 | **89%** | 95% |

Workers of 8 cores [do much better](../docs/performance.md) with the same servers. Here 804 JVMs each compile the same code, and each has a scheduler, a link and a tunnel for one slot.
The figures below are from eight sampled workers, and from all the servers.

- **At COST 1000** the slot had 89% of its core, and 1% was idle. Between filling and emptying, the run went at about 92%. In the earlier run the compiler still took 4 to 9%.
  Release 0.1.0 reached [89.5% and 92.0%](figures-many-machines.md) on 800 such workers, in runs of over two minutes, so this is no gain.
- **At COST 100** the slot had 66%, the scheduler 6% and the compiler 5 to 10%, while 7 to 12% was idle. A hub's one thread was 75% busy on average and up to 98%, and no shard's thread passed 71%.
  So the hubs are the likely cause of the idling. More hubs, a longer warm-up and `--batching` were not tried.

## A rehearsal that broke P4

The schedule was rehearsed twice on 8 cores of a busy machine, with two stripes and three workers, whose heaps were only 700 MB. A freeze stood in for the partition, and a kill for the power loss.
At e58e9961, without `--content`, everything held. At 5b6a6a57, with it, **at least 45 short calls took over 10 s, up to 22.6 s**, and a probe stood still for 12.4 s. P1 to P3 and P5 held.

- A parent began on the crowd's worker just after the two coordinators were killed. It stood for 20 s while that worker ran other calls, and finished elsewhere as soon as the worker was killed.
- A probe was computed at second 82, and answered only at that kill, 11 s later.
- A call that began at second 145 moved on at 167, just as the crowd was answered.

The 70,000 waiting callers kept half to nine tenths of each heap in use. We suspect that a worker that is short of memory holds back other runs' calls until its waiting parents end, but did not prove it.
On 804 workers the callers were spread thinly, and nothing like it was seen. So the large run says nothing about this miss.

## Smaller faults

| Seen | Where it stands |
| --- | --- |
| A new cluster's shard served 20 s late. Its machine had asked whether its stripe was in use just as the control lead moved, and that write was never answered. | Fixed in 49f29b0a, before the large run |
| Hubs warned once a minute that they had no link to the second stripe's machines, which were up and serving. | Open at e27a830b |
| Just after a full restart, one reply to `status` named a control leader and three workers, and showed every coordinator as down. | Seen once, in a rehearsal |
| Every start of a worker prints `2 compiler directives added`. | Open at e27a830b |
| `stress` gave a `busy_share` of 1.007 for the last run. | Open at e27a830b |
