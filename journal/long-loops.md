# One thread that feeds a cluster

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

On [100 workers of 8 cores](the-whole-night.md), `Desks fit` was unfinished at 48 s against a bound of 19, and `Books bump` at 32 s against 9. `Fresh tree` reached 70%.
In the first two, a few threads in plain loops have to find the work for 800 cores. **`fit` is a tuned program from now on.** `exposure` and `backtest` are not.

Nothing below has run on a large cluster yet.

## `fit`: a long loop looked ahead too late, and not far enough

The largest of its twelve models has 105,000 quotes, so one thread must start over a quarter of all calls. The simulator's loops had no window, and so could not show this. They now have the product's, and `fits` plays the program on 100 workers.

Samples every 20 ms showed a cycle. Thieves emptied a window within 40 ms. The thread then stayed asleep for up to 80 ms, since its own worker still had work and its wait was too young to be woken for [the stock](stock-for-thieves.md).
Its next pass first went over all that the last had found, and then added only as much again. Even the widest window, of 65,536 calls, was 160 ms of work for the cluster.

- A thread whose last pass found 256 calls is now woken whatever its age, as soon as fewer calls are queued than four times what a thief has lately asked for. Before its first pass it goes by its function's last.
- A window that has left slots idle grows eight times, and no longer twice. In a heap of 8 GB it can reach 262,144 calls.

| `bin/simulate fits`, one seed | Slots' time used | Executions off the mean |
| --- | --- | --- |
| Neither | 65% | 31% |
| Waking sooner | 72% | 22% |
| The wider window | 82% | 9% |
| **Both** | **88%** | 7% |

On real processes, with 107,000 quotes that do no work, the loop's thread took 6.7 µs of CPU for each call before and 4.6 after, in one run of each. A pass costs about 2.5 µs for each call that it meets, which the simulator now charges.
So one loop can start about 200,000 calls a second, and cannot fill 800 cores with calls of 2 ms by itself.

### Tried and dropped

These are in commit 39aa1ae1, behind properties. They ran on a draft of the two changes, which gave 81% on the same seed. So a few points are chance, and none of them showed a gain.

| Design | Why it seemed good | Slots' time used |
| --- | --- | --- |
| Thieves take from the front of a long queue | The thread needs those calls to move its window. | 74% |
| A worker with thieves claims only what hides its round trips | The loop's own worker held 80 ms of the first calls. | 79% |
| That, and stolen calls are claimed a few at a time | A thief began 700 calls that all waited for one, and they could then not move. | 78% |

The last effect is real. With a single model, each step ends in a tail of about 100 ms on one or two workers, and the draft reached only 45%, against 28% before.
Part of what we first took for it was the simulator's own fault: its cache dropped the oldest result however hot it was. It now drops the one used longest ago.

## `bump`: `main` walked each book five times

`main` passes a book, which is an `ArrayList` of about 200 records, in each of 357,000 calls. A list can change, so it is no piece, and most books are too small to be [stored by themselves](mutable-arguments.md).
A pass put every trade in two tables of identities. The search for bulk then walked it, and the encoder again, both in the pass and when the thread came to the call.

| Change | That part's share of `main`, before and after |
| --- | --- |
| The bytes of a container's items are kept if no item can change, and used again while it holds the same objects in the same order (`KnownItems`). The search for bulk takes their length. | 43% and 33% |
| A pass does not enter a record of plain values unless it has made or spoiled one of that class. | 11% and 7% |

The shares before are from a run of a quarter of the size. With both changes, 143,000 such calls to an empty function took `main` 6.1 s of CPU against 11.6, in one run of each on four shared cores. They were not timed apart.
The profile is now flat, at 43 µs a call from a cold start. At a bound of 19 s that is still 15 s of one core, so `main` stays close to being the limit.

By arithmetic there was a second limit. One round over the books is about 8 MB of early calls, so 32 MB held four rounds, and each round begins with a book that takes over a second. The thread that runs `main` may now hold a 32nd of its heap, up to 256 MB. That was not measured by itself.

## `tree`: more idle than we said

We had said that it loses CPU and not balance. The workers' samples add up otherwise, in CPU-seconds for each worker over the 41 s.

| Useful work | The slots' excess | Other threads | Taken by the host | Idle |
| --- | --- | --- | --- | --- |
| 230 | 30 | 15 | 3 | 50 |

Nearly all the idle time is in the first three seconds and the last four. The excess is 29 µs for a call of 220. We suspected the program's loop, but in plain Java it is as quick in `tree` as in `refs`.
One worker of four slots had an excess of only 6%, of which looking ahead was one point. Nothing was changed for it.

## 32 cores

The builds took turns in `bin/unseen 6`, on AMD EPYC cores whose host withheld 7 to 16% of their time. Every answer was right.

| Share of the bound in %, run by run | Before | After |
| --- | --- | --- |
| `fit` | 37, 31, 45 | 45, 47, 38 |
| `bump` | 55, 48, 62 | 52, 48, 44 |
| `tree` | 42, 39, 49 | 53, 50, 49 |

At this size nearly every loop fits in its first window, so we expected no change, and the ranges meet. `bump` looks worse. With its work replaced by sleep, on 32 slots, it took 19.6 s before and 19.8 after, in one run of each.
**The goal of 80% on 32 cores is still missed**, for [the reasons found earlier](lattices-and-hungry-thieves.md): the client's start and the compilers.

## The stress model

The builds took turns in `SECONDS_EACH=8 bin/bench 10 100`, on four cores of a busy machine. The later one also has a few unrelated commits. Every digest was right, and each call ran once. It was not timed on idle cores.

| µs of CPU a call, run by run | Before | After |
| --- | --- | --- |
| COST 10 | 40.6, 46.4, 45.9 | 41.8, 43.3, 47.1 |
| COST 100 | 215.2, 207.3, 231.4 | 215.1, 204.1, 234.0 |
