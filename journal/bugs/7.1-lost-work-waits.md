# 7.1 Lost work waited behind new work

**Found by** independent testers, which were models, at ca269c89 (`calls/lost-subtree-waits`, and a load with four frozen workers). Items C15 to C21, T1, T2 and T6 come from our own journal.

**How it showed.** A worker died in two leaves of a `map`, and they began again after 56 seconds. Under a mixed load, calls that had begun on four frozen workers began again only at the thaw.

The second trigger did not show with its stream of 70,000 calls alone: the release then took 4.0 s. With a tree of maps in the same run, the four losses took 32.5, 30.0, 27.5 and 25.0 s, which was the time to the thaw each time.
So we take it for the first trigger again. The tester's own load was not kept, and we cannot prove that.

## Causes

We first wrote two scenarios for the simulator. `restarts` times every call that was computing on a lost worker, and failed on 22 of 40 seeds. `amid-long-calls` frees one slot at a time, and failed on 39 of 40.

| Cause | Item |
| --- | --- |
| A nested call starts again only when its parent asks for it, and a lost parent's items waited in the backlog behind all deeper work. | Both triggers |
| Lost work was one class. Calls that had been running were shuffled among those that were only queued, and among loans that had merely run out. | C15 |
| The window goes by steps that have ended, so it is far too wide when long calls follow short ones or parents. | C15 |
| A lost call stayed with the worker that it was dealt to. | C16 |
| A new control leader guessed which calls were lost. | C17 |
| A worker that a stranded hub had sent away was sent back to one, and had to stay for 3 seconds. | C21 |

## The fix

| Part | What it does |
| --- | --- |
| `Announcer`, `RunningCalls` | A worker names the long calls on its slots, and the parents of the short ones, to every member of the control group. When it is lost, the leader starts those calls again directly, and they go first everywhere. |
| `Task.rank`, `LostSteps` | Other lost work is ranked by how far back it was in the lost worker's queue, and is dealt like cards. |
| `Lineage` | What a lost call asks for goes before new work too, in a window of its own. Its rank rises as it takes slots, and it ends 10 seconds after its first call does, so one lost root does not make a whole run urgent. |
| `OverdueCalls`, `SlotHold` | A lost call that has had no slot for a second is offered to the control leader, and goes to the first worker with room. Where slots seldom come free, the next is kept for it for 150 ms. |
| `Referrals` | A stranded separate hub passes newcomers on after 0.3 s. |

## What failed

- **Ranks and lineages alone** are a guess at what was running, and `restarts` still failed on 14 of 42 seeds. A worker does not start calls in the order in which it claims them, since grants come from many shards, and it can hold a hundred waiting parents. Only its own word is exact.
- **A lineage for every grant that follows a wait** cut `wavefront` from 72% of the slots' time to 26%, with no fault at all. Most such calls were given back and not lost, and their lineages kept work from being scattered. They now pass nothing on.
- **Lending overdue calls to the leader** left them with no holder, and the simulator's check of that failed. The worker now keeps the claim until the call has been dealt.
- **All lost bodies before begun work** starved a thread that held a lock, and 126 calls piled up behind it on real processes. Only calls that may have been running now go before begun work.
- **Giving back unstarted work** that a worker was not seen to start within a second passed the simulator, and did harm on starved cores. Beside the older build, the short fault run's slowest calls took 11.0, 19.1 and 9.6 s against 8.4, 6.7 and 4.2, and `partitions` held some for 65 s.
  We infer that the newest call was always given back, and was the newest again wherever it went. It was removed, so a worker can still hold too much, but the calls that were running no longer wait behind that.
- **Announcing a stranded hub early** made the leader move its workers to the other stranded hub.
- We did not start lost calls on extra slots. That needs no round trip, but a false alarm would double a worker's memory.

We also found that a call which was lent a second time held up the reclaiming of every loan behind it, and fixed that.

## Tests and results

`RecoveryTimeTest` plays both scenarios, `StrandedHubTest` has C21, and `LostChildrenTest` is the first trigger on real processes. The machine's load was 15 to 200 throughout.

| Check | Before | After |
| --- | --- | --- |
| `calls/lost-subtree-waits` | 56 s | 1 s |
| Four frozen workers under the mixed load | 32.5 s | 4.3 s, and 11.5 s with ranks and lineages alone |
| `hard-cases lost` | It failed about every second time. | Three runs of three held, in 4.5, 6.8 and 4.8 s. Only the last was of the final code. |
| A later tester's nested plain loops, whose parents look ahead only for idle slots | 40 s and more with ranks and lineages alone | 4.0 s |
| The short fault run's slowest call, three times side by side | 5.8, 6.1 and 4.6 s | 5.5, 3.9 and 5.7 s |
| `partitions` | Not run | **Broken: 14.6 s** |
| `restarts` | 18 of 40 seeds | 48 of 50 |
| `amid-long-calls` | 1 of 40 | 40 of 40 |

We changed both new scenarios after their first runs, so those two rows do not compare like with like. `restarts` now gives each loss its own 10 seconds, as the manual does, and counts a call that is running elsewhere as begun.
`amid-long-calls` first required the free slot to take a call that had been running, and 17 of 40 seeds pass that. It now accepts any call that the victim held, and never kills the worker of the calls' parent.

The simulator's `spread` (T6) passed 60 of 60 seeds before the fix, so we could not reproduce that miss. One of them took 10.8 s from a call to its answer.

## Two more causes, from seeds 24 and 50

Both seeds lose a hub and the control leader with the first worker. I had put that down to the density of the losses. A trace of each call showed a plain bug instead.

| Seed | What the trace showed | Fix |
| --- | --- | --- |
| 24 | The new leader dealt the call as new work after 2.1 s, and learned only at 4.6 s that it had been running. Its new worker then looked for it among its lost work alone, and left it at the end of a long queue. | The worker looks among all calls that have not begun. The seed now takes 4.8 s. |
| 50 | A worker named its running calls to a frozen hub, moved to another, and was frozen itself 0.3 s later, before its next repeat. Nobody ever heard of those calls. | A worker names them as soon as it has a new hub. |

`WorkerHazardTest` forces each, and both tests failed without the fix. Seeds 1 to 50 now pass. The first fix costs one pass over a worker's queue every 1.5 s for each lost worker, for 10 s. It was not timed.

## Cost

A worker sends one message when a long call begins, at most every 10 ms, and two a second otherwise. Its hub passes each to all the coordinators of the control group. A slot can idle for 150 ms after a loss.
A call that was begun ahead of its turn can be started again without its parent, and then runs to its end even if the parent no longer wants it.

## Still open

- A worker can hold more unstarted work than others could start in 10 seconds. That work is reassigned in time, and goes before new work.
- **`partitions` broke P4 in its one run of the final code (T2).** Its longest reassignment took 5.4 s. But during the first cut, which loses no worker, one call did not begin for 12.7 s while its neighbours did, and parents that needed it took up to 14.6 s. The load was about 100.
  We did not find the cause, and do not know whether this fix brought it. Depth-first order behind a deep tree would explain it. A comparison with the older build on three cores each gave nothing, since most of those clusters did not start.
- Seed 61 of `restarts` misses the 10 seconds with long calls, and we did not trace it.
- A short call is not named, and starts again when its parent reaches it. That takes over 10 s in six of 120 seeds of `restarts`. Naming them would take a message for each call.
- A slot that comes free takes the lost work that its worker has, although a call that was running may wait on another. `running-first`, the strict form of `amid-long-calls`, shows that on 8 of 20 seeds.
- **C18 and C20 are not fixed.** Such calls are reassigned in time, but then wait for a process to start or a program to load.
- Nothing bounds a series of losses that is dense enough (C19).
- `hard-cases lost` and `partitions` have not been run ten times in a row.

## Naming short calls before they begin

`NextCalls` has a worker name the calls of 2 ms or more that are about to begin. With it, 119 of seeds 1 to 120 of `restarts` pass.
Seed 63 does not. A worker's hub freezes, the worker begins calls of which nobody hears, and it is frozen 3.3 s later, before it has found another hub.

## Naming every claimed call

One more message changed every history, and 5 of seeds 1 to 120 then failed, three of them in `RecoveryTimeTest`. So the suite had passed by luck. We traced each call.

| Seeds | What the trace showed |
| --- | --- |
| 7, 51, 100 | The call began sooner than its place in `NextCalls` said. The word that named it was still waiting out its patience when the worker died. |
| 108 | It began after the worker's hub had frozen, beyond the 100 ms that had been named. |
| 61 | It was scattered four times, by the same hash, and each time to a worker that had been frozen for over a second. |

A worker with no hub can begin only what it has been granted. So it now names every call of 2 ms or more from its claim on, up to 96 for each slot, and the expected order only sets the rank.
Lost calls are scattered by a new hash each time, and no call is scattered to a late hub or worker.

| Version | Seeds that fail |
| --- | --- |
| Before | 5 of 120 |
| All claimed calls named, with a rank for each 100 ms, and the new scattering | 5 of 400 |
| A rank for each second, and a claim placed by its parent's lineage | 0 of 400 |
| The same, but a call that is far back waits up to 50 ms to be named | 1 of 400, and 0 of 400 after other changes |

The second version put named calls behind the searches of many lineages, and took a new claim for the last in line when a lost parent's passes nearly all.
The third sends the whole list in every turn that claims, which by arithmetic is ten times the bytes for calls of 2 ms. The last is what we kept. Its one failure was not traced, and its cost was not timed.
Calls under 2 ms are still not named.
