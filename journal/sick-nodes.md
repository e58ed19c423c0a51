# A sick node is set aside

## The problem

Only silence was judged. A node that ran for 10 ms in every 200 was never silent, so it kept its share of the work and everybody waited for it, while a dead one cost nothing.
At 17e28782 a limping control leader took a run from 8.5 to 14.5 s, a limping shard leader from 10.3 to 22.5, and a limping hub to 17.0. One slow worker in 20 took another run from 21 to 33 s. `health` said healthy.

The danger of any remedy is the opposite mistake. Calls of one function differ a thousandfold with their arguments, a leader is busier than its followers, and our own tests run a hundred JVMs on 32 cores. None of that may run a call twice.

## What to measure

Only the chosen signals were built, so the other rows are reasoning and have no figures.

| Signal | Verdict |
| --- | --- |
| A function's mean time on each worker | Calls are dealt in stretches, so one worker can get all the dear arguments. It is kept only as a condition on hung calls. |
| The round trip of a probe | It would also find slow networks. But a probe waits behind the link's data and the loop's work, so the busiest leader looks sick, and so does the next after it has taken over. |
| The lateness of a sleeping thread, as it is | Linux shares a full machine among sessions, so the thread of a busy worker is late while those of idle peers are not. |
| **That lateness, less the thread's wait for a core and less collections** | Chosen, as `stopped`. What is left does not grow with any load. |
| **The share of the wanted CPU that all threads get, from `schedstat`** | Chosen, as `starved`. It counts only against peers on other cores, since work gains nothing by moving within one overloaded machine. |
| **Calls that sit in a native method and use no CPU** | Chosen, as `hung`. A computing or sleeping call never counts. |

Each process reports the best and the worst of four windows of 400 ms. A node's best is held against its median peer's worst, so one long pause is no sickness, and a machine that is bad for all gives no verdict.
The reports are those that were sent anyway, so a sound cluster has no new message, and the simulator's old seeds needed no change.

We first asked for three hung calls. But a run may have only one call that reads a file, and would then hang for good. One call now counts if it has spent 8 s opening a file. A read does not, since it may be of a child process's pipe.

## What to do about it

| Role | Chosen | Passed over |
| --- | --- | --- |
| Worker | Its hub treats it as late, revokes its claims and has its top-level calls dealt again. The worker is not told. | Barring it from every run drops the calls that it has begun, and a hung thread never releases its key. Asking it to hand calls back waits for the very process that is slow. |
| Hub | It leaves the directory, so the usual balancing empties it. | |
| Coordinator | Its members rest, as after a slow disk, and a holder that rests counts as lagging. | Giving up the lead alone would leave every commit waiting for it as a holder, since a stop of 190 ms is just under the 200 ms at which witnesses stand in. This was reasoned, and the two were not measured apart. |

A limping control leader can judge itself, since the figures are measured where they arise and do not depend on when it reads them.

## Results

All are measured on real processes, one run each, on 4 cores of a shared machine, with calls that sleep unless it says otherwise. Every answer was right. The runs are shorter than 20 s, which makes the 2 s to notice weigh more.

| Cluster | Sick node | Seconds | With it dead |
| --- | --- | --- | --- |
| 20 workers, 4 hubs | A worker runs 10 ms in 200, or in 500 | 12.9, 12.0 | 12.0, with a hub dead too |
| | A hub runs 10 ms in 200 | 12.8 | The same |
| 10 workers, 5 coordinators | The control leader runs 10 ms in 200 | 11.1 | 10.9 |
| The same with half the slots | A shard's leader runs 10 ms in 100, 2 in 20, or 100 in 1,000 | 19.4, 18.2, 18.5 | 17.2 |
| | A worker runs 100 ms in 1,000, or 200 in 2,000 | 21.2, 19.5 | 19.7 |
| | A worker runs half of the time | 18.0, and not set aside | |
| 20 workers, calls of 2 s | A worker runs 10 ms in 200 | 24.0 | 23.1 when all are sound |
| 6 workers, 100 calls that read a file | One worker hangs on that file | 3.9 | 0.9 once it is set aside |
| 3 workers with a core each, calls that compute | Nine busy loops share one's core | 20.3, 17.3 | 16.8 |
| | One busy loop does | 16.3, and not set aside | |

The 20.3 s is 21% over, and we did not find out why its repeat was not. No sound run set a node aside or repeated a call, also with the cores 98% busy.

The fault harness held all five promises under `limp-worker`, `limp-hub`, `limp-leader`, `starve-worker` and `starve-leader`, with the whole cluster on 4 full cores. Its slowest short call took 9.6 s, which is close to the limit of 10.
That limping leader was noticed only after about 12 s, probably because the harness's own shell was late with its signals, so that the node ran for nearly 30% of the time. Neither starved node was set aside, as their peers were starved too.

They held under `lossy-worker`, `lossy-hub` and `lossy-leader` too, where the slowest short call took 7.5 s and no node was set aside.

Of 250 further seeds of `sick-chaos`, one left a frame behind after 600 s. That was the simulator's fault: several faults had stretched one call as it began, and the stretch outlasted them. It is now bounded, and that seed passes.

## Mistakes

- With naps of 3 ms, a node that ran 2 ms in 20 measured 24%, and one that ran 1 ms in 10 was missed. That control leader took 19.9 s against 17.2. The naps are now 1 ms while stops are about, and such a node measures 20 to 28%.
- A process that had yet to finish its first window reported a sound pulse on unnamed cores. So when five workers started on a full machine, four coordinators were found starved against them, and one was set aside. The first pulse now names its cores, and a node is compared with other roles only if it is alone in its own.
- A hub left a set-aside worker out of its report, so a new leader did not know its JDK, found no stand-in, and put it back to work. A scenario test found that.

## Left out

Slow cores, slow networks and the failure of a second copy [came later](slow-cores-and-links.md).
