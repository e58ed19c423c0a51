# The last check on one machine

Since [the check of the rebuild](checking-the-rebuild.md), workers had begun to serve content to each other, calls waited for their new `Ref`s in place of threads, failures were detected sooner, and windows had changed.
Someone who wrote none of that compared [the harness](../verify/faults/README.md) with the promises, read the tests that had changed, and ran everything.

**P1, P2, P3 and P5 held in every run, and so did R1. P4 broke three times, and the cause of two of those was still there at b7ad54bf.** No commit passed every check.

## The runs

The commit was 98822a44. A fix followed each of the first two failures, so there are three columns. Three runs went on at a time, and later two, each on 8 of the 32 cores, or 6 where the case says so. So `spread` had 8 in place of its 14.
They shared one disk, and other work had the remaining cores. The load average was mostly 45 to 130, with a median of 79, and 20 to 60 for the last column.

Each figure is the slowest short call, from acceptance to answer. For `lost` it is the slowest restart. A number in brackets is the seed.

| Run | 98822a44 | e27a830b | b7ad54bf |
| --- | --- | --- | --- |
| `bin/faults` | 4.4 s (552477) | 5.2 s (916477) | 5.5 s (541093) |
| `--stripes 2` | 4.7 s (893682) | Stopped half way, for the next commit | |
| `--drives` | 5.8 s (846530) | 7.4 s (903579) | |
| `--drives --stripes 2` | | 6.7 s (283922) | |
| `partitions` | 8.1 s | **Broken: 15.3 s** | 8.0 s |
| `hard-cases spread` | 7.4 s | 7.0 s | 7.2 s |
| `hard-cases holder` | 5.6 s | 4.3 s | 4.2 s |
| `hard-cases hubs` | 6.3 s | 7.0 s | |
| `hard-cases lost` | **Broken: 10.9 s** | 9.9 s, and 6.7 s in a second run that was made to get a timeline | **Broken: over 26.9 s** |
| `hard-cases peers` | 6.2 s | 5.2 s | |
| The halting call, with seed 874228 | 6.3 s | 5.8 s | |
| Pauses only | | 3.3 s. None of 25,500 calls ran twice, through 16 pauses. | |
| Plants caught | 7 of the 7 tried | 7 of the 7 tried | |

The two columns of plants cover all eight. The default run checked over 600,000 values each time, and `partitions` 900,000 or more.
At e27a830b the simulator passed its 28 scenarios, 150 new seeds each of `chaos` and `stripes`, and 3,000 of `replication`.
In the runs of `partitions` that held, the slowest cut was `hubs-from-leader`, which took 8.0 to 8.4 s in all three.

## What broke

### Workers hold too many long calls

`lost` keeps 40 slots full of calls of 1.5 s. A worker usually has 8 to 16 of them in hand. But one that had just started took 50 to 70, and after a change of hub or leader others took 90 and 170, which is 32 s of work.
We infer two reasons from `Window`, and proved neither: a new window assumes steps of 1 ms, and a round trip that spans a failover looks like latency to be hidden.

| Commit | Loss | What followed |
| --- | --- | --- |
| 98822a44 | A worker, its hub and the control leader | The new leader dealt all calls as new work, and one worker took the oldest 90. The eight that had been running began again after 6.4 to 10.9 s. |
| e27a830b, which [presumes the oldest lost](series-of-losses.md#calls-that-are-lost-with-the-control-leader) | The same | 9.9 and 3.8 s. In the second run all eight still went to one worker. |
| b7ad54bf | The same | 10.6 s |
| b7ad54bf | One worker was killed in the run's first seconds | Its queue was lost with it, and the last of its running calls began again after 8.5 s. |
| b7ad54bf | Four of five workers were frozen in turn, the first with about 170 calls | All of those became lost work, mostly on one worker. Each of the four losses left calls that had not begun again at the thaw, 12 to 27 s later. |

Lost work goes first, but a call that was running has no place ahead of one that was merely queued, and a worker that wants many is given them all. So the wait is the length of the lost queue.
The last row is no regression of b7ad54bf, whose change concerns several runs, and this case has one. The earlier passes of `lost` depended on how much the victims happened to hold.
The remedies that we see are to bound a worker's holding in time once its calls have proved long, and to spread lost calls by slots whatever is wanted. This check tried neither.

### One run's lost work stopped the others

At e27a830b, `spread-up` cut off two of three workers in the middle of a flood. For 14 s the last worker began 1,353 of the flood's calls, 838 of them reruns, and three others. The stall ended at the moment of the heal,
so we first took it for a hang. In fact the backlog had run out 0.3 s earlier. [Lost work now keeps a slot from other runs for 2 s](series-of-losses.md#one-runs-lost-work-held-up-every-other-run).

The pass at b7ad54bf says less than it seems to, since no call of the flood was rerun during its `spread-up`. The other two spreading cuts reran 895 and 693, and took 4.8 and 5.7 s.

### A cold cluster on starved cores

A trial of `peers` before the freeze shared its cores with other work, at a load of 70 to 90. One call of 21,263 took 10.7 s, in the run's first seconds and before any fault. First calls were also the slowest in two runs of `spread`, at 7.0 and 7.4 s.

## What the harness had missed

| Gap | What was done |
| --- | --- |
| No run was known to reach the workers' ports. They are off on loopback, and elsewhere need 16 MB of reads. No heap was large enough for the cache outside it, and no function passed on a `Ref` that it had made. | `--content` and `hard-cases peers` cover all three. Every worker was serving before the first was frozen, and those calls took 4.7 s at most at 98822a44. |
| Every connection now gives notices about the workload's unchecked inputs. Any notice counted as telling callers of an outage, so that check could not fail. | Only news of an outage counts. The last column has the strict check, and the records of `--drives` and `partitions` at e27a830b passed it too. |

Still without a record under faults are several groups of serving workers, a full cache outside the heap, plain calls in parallel, and a worker's restart after its class initializers deadlock.

## The tests that changed

No test had been removed since e2565952, and those that are not listed only gained cases or followed a signature.

| Test | As strict as before? |
| --- | --- |
| `ManyWorkersTest`, the hot key | Partly. It still requires one execution for a race of first claims, but it counts requests only for a call that has begun. The old bound was wrong whenever the call was lent, so it was not restored. The simulator's `hot-key` requires one request from each hub for a new key. |
| `CheckerTest`, now also `LivenessTest` | Yes. Every line survived the split, and re-reads are now timed. |
| `BadProgramTest`, five kills | Yes. The first two now strike workers, so a child is killed once where it was twice. |
| `StoringTest` | Yes. Only a new case's wait for its own thread grew. |
| The coordinator's `Scenario` | Stricter, since it screens keys with the real store. |
| The simulator's links | They now model a machine that acknowledges nothing, as the product does. `partitions` checks that on real sockets. |
