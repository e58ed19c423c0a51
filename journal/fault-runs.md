# Runs of the fault harness up to release 0.1.0

The latest runs are in [the last check](last-check-on-one-machine.md). Others are in [checking the rebuild](checking-the-rebuild.md), [lost calls](lost-calls.md) and [child processes](child-processes.md), which also say what became of the misses below.

## Known misses

**A call that meets several losses in a row can take over 10 seconds.** In every case below, all accepted calls finished with the right value.
No single loss of nodes or links took over 10 seconds in [the latest runs](#on-one-machine). The longest took 8.1 s.

| Case | Longest wait | Cause |
| --- | --- | --- |
| A partition reaches its victims one after another, over 10 s. | 14.3 s, for 5 of 150,219 short calls. In another run, 11.9 s for 2 of 150,526. | The slowest call lost its worker as the series began, and did not start again for 14.0 s. It probably waited in a child process for a new hub, and then for the elections at the end. Nothing bounds a whole series. |
| A sound call runs beside one that halts its JVM, on three workers with full cores. | 16.1 s, for 1 of 87,124 | It was lost with a worker and then with two child processes. Each new child took 4.5 to 6.4 s to reach it. |
| On 1,000 machines, a partition took about 10 s to reach all the nodes that it cut. | 17.4 s, and eight short calls over 10 s | Calls passed from one victim to the next. That build acted on no [silence](../docs/architecture.md#silent-peers) under 4 s, and today's has not run on separate machines. |

## Figures

Each figure is from one run. The refusals include those made during faults.

### On separate machines

**These runs are of older builds, and have not been repeated.** The handling of [silent peers](../docs/architecture.md#silent-peers), the counting of a call's losses, the start of child processes
and the network's buffers have all changed since. A wait here is the longest gap in the progress of a probe, and includes the time for a client to find another hub.

They are three runs of `bin/faults load --scale`, on virtual machines with five coordinators and one client. Their traffic went through tunnels that use the machines' own cores.
The second run on 1,000 machines repeated the first one's seed and load. It was shorter, and left out the last two faults.

| | 1,000 machines, first | 1,000 machines, second | 207 machines |
| --- | --- | --- | --- |
| Commit, and length | 813c933, 380 s | d2260ae, 262 s | 3776a21, 360 s |
| One-slot workers, and hubs | 986 and 13 | 986 and 13 | 202 and 4 |
| P1 | Held for 1,348,828 values | Held for 972,557 | Held for 1,092,311 |
| Unplanned errors | 8,080, all during the outage | None. It had no outage. | 71, all during the outage |
| P2 | Held for 392,539 results | Held for 271,476 | Held for 304,608 |
| P3 | Held. 40,114 calls had concurrent callers, and 771 ran more than once. | Held. 23,345 and 489. | Held. 32,569 and 827. |
| P4 | **Broken** by [a wait of 10.4 s](#known-misses). Of 239,165 accepted calls, all finished but those that were cancelled. | Held for 175,187 calls | Held for 184,474 |
| P5 | Held. 30,252 calls were refused, in 40 ms at the median and 91 ms at p99. | Held. 22,353, in 22 and 103 ms. | Held. 84,011, in 14 and 121 ms. |
| S1 | Held. 22,000 requests caused one execution. | The same | The same |
| S2 | Held. 1,911 trees finished, and the workers' peaks add up to 37,347 waiting parents. | Held. 1,554 and 34,915. | Held. 458 and 10,976. |
| S3 | Held. With 60,943 callers attached, the call ran again after 0.8 s. | Held. With 68,251, after 0.8 s. | Held. With 61,869, after 0.3 s. |

The figures in brackets are the longest times from acceptance to answer among all short top-level calls. They leave out the flood, the crowds, cycles and the trees twelve deep.

| Longest wait, by fault in order | 1,000 machines, first | 1,000 machines, second | 207 machines |
| --- | --- | --- | --- |
| None | 0.8 s (1.4) | 0.8 s (1.2) | 0.9 s |
| The crowd's worker loses power | 0.7 s (0.9) | 0.7 s (0.9) | 0.7 s |
| Two coordinators are cut off, with two hubs and 50 workers, or with one and 12 | **10.4 s (17.4)** | 5.1 s (5.6) | 4.6 s |
| All that the control leader and a hub send to the rest is lost | 5.1 s (5.6) | 4.5 s (4.8) | 3.1 s |
| A shard leader's disk does 20 operations a second | 2.5 s (3.6) | 2.4 s (2.9) | 3.2 s |
| Two coordinators lose power, and return with empty folders | 3.4 s (3.6) | 3.3 s (3.9) | 2.2 s |
| The control leader's disk does 20 operations a second | 2.5 s (2.7) | Not run | 1.8 s |
| All but the client lose power. This is timed from the coordinators' start, 35 s or 18 s later. | 9.5 s | Not run | 7.6 s |

**The two partitions on 1,000 machines are not comparable.** The first spread over about 10 s, and its two hubs lost 142 workers. The second arrived within 1 s, and they lost 76.
In the second, a tree twelve deep took 11.6 s, against at most 3.2 s without a fault.

The results were read again after each load, without a further restart. In the first run the two empty coordinators had copied 1.3 GB each 20 s after they started.
In the second they had lost 1.4 GB each, and were still catching up when the load ended. So that run shows that the other three kept every result, but not that the two caught up.

### On one machine

The first three runs are of 01e4640, and the rest of c6d3073. Only the hand-back of the lead differs between the two. The runs of each commit shared a 32-core virtual machine, each confined to cores of its own. P1, P2, P3 and P5 held in all.
The longest wait is the worst of [all that P4 times](../verify/faults/README.md#what-p4-times). [The journal](harness-at-scale.md#after-acting-on-silences) has the runs of earlier commits.

| Run | Cores | Values checked | Results | Accepted | Refused | Refusal, median and p99 | Longest wait | P4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bin/faults --seed 599446` | 10 | 679,226 | 150,632 | 116,123 | 101,751 | 5 ms, 101 ms | 6.6 s | Held |
| `bin/faults --drives --seed 336562` | 10 | 769,966 | 198,671 | 132,184 | 186,303 | 2 ms, 107 ms | 8.5 s | Held |
| `partitions` | 8 | 968,287 | 238,813 | 177,750 | 120,493 | 3 ms, 90 ms | 14.3 s | **[Broken](#known-misses)** in `spread-up` |
| `bin/faults --seed 632979` | 8 | 651,166 | 146,816 | 112,122 | 102,883 | 6 ms, 412 ms | 16.1 s | **[Broken](#known-misses)** in `halting-call` |
| `partitions` | 8 | 979,279 | 242,060 | 178,940 | 120,632 | 3 ms, 69 ms | 11.9 s | **Broken** in `spread-site` |
| `hard-cases spread` | 14 | 403,487 | 98,856 | 74,473 | 50,579 | 4 ms, 138 ms | 7.3 s | Held |
| `hard-cases holder` | 6 | 144,708 | 20,117 | 15,307 | 20,761 | 54 ms, 878 ms | 6.2 s | Held |
| `hard-cases hubs` | 8 | 143,416 | 35,805 | 26,781 | 20,479 | 11 ms, 87 ms | 6.5 s | Held |
| `bin/faults --seed 433824 --faults pause-worker,pause-hub --seconds 75` | 8 | 117,954 | 29,944 | 22,594 | 20,424 | 6 ms, 210 ms | 3.4 s | Held |

The seed with `--drives` broke P4 at c6d3073, and [its likely cause is fixed](slow-disks.md#handing-the-lead-back). The run above did not meet that case again.

R1 held in the last: none of 28,508 calls ran twice in 16 pauses. It is not promised for a coordinator's own hub. With `--hubs 0` at d2bc163, 11 pauses ran 111 of 16,058 calls twice.

| One event | Longest wait | Where it goes |
| --- | --- | --- |
| Every separate hub is cut from one shard's leader | 8.1 s | Its peers still reach it, so no election follows. The hubs wait 5 s for one, and then all the workers must move. |
| One or two disks crawl, creep or hang | 8.5 s for a call from the end of an outage. Otherwise 3.3 s at c6d3073. | Their leaders hand over. |
| A worker is killed | 6.6 s | A call that has been lost too often waits for a child process to start. |
| Every worker is cut from the separate hubs | 5.5 s | All the workers must move. |
| A worker or a hub freezes or is cut off, alone or with a leader | 4.6 s | A link is lost after 4 s of silence. |
| A leader is killed, freezes or is cut off | 4.1 s | The election |
| `crawl-all`, `crawl-minimum` | 40.8 s and 21.4 s, at c6d3073 | [No limit applies](../docs/guarantees.md#slow-disks). |

A busy machine [uses up P4's margin](harness-at-scale.md#a-busy-machine).

### In the simulator

| Run | Commit | Result |
| --- | --- | --- |
| `bin/simulate chaos --seed 70001 --seeds 300` | c6d3073 | Every seed passes. The longest that an awaited call had no holder was 3.5 simulated seconds. |
| `bin/simulate spread --seed 3001 --seeds 308` | 6b574c5 | From acceptance to disk, the median seed's slowest call takes 4.4 s, and the slowest of all 9.5 s. From the call to its answer, two seeds go over 10 s, and reach 10.9 s. These seeds helped to choose the design, so they set no bound. |

[Named scenarios](../verify/sim/README.md#named-scenarios) lose a worker among 800, with 50,000 callers attached to its call.
