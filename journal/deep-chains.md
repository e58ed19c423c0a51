# Many deep chains of plain calls

## The problem

We were timing endless recursion, and wrote the version with two branches as `f(a) + f(b)`, where [the earlier trial](stopping-calls.md) had used a `map`. It never reached its error. After nine minutes
it had made 21 million executions, and both workers had filled their heaps of 2 GB and restarted many times, each with about 900,000 calls in flight. Every other run on that cluster would have suffered.

The budget held back only a `map`'s items. A plain call was opened at once, on the reasoning that it replaces its caller as the one thing that a chain waits for. That bounds the number of chains, and not their length.
[Looking ahead](running-ahead.md) starts a chain for each `f(b)` while slots are idle, and hundreds then grow at the same pace, so none is near the limit of 50,000 when the heap is full.
A `map` of a thousand endless chains has the same shape without any looking ahead.

## Options

| Option | Why not |
| --- | --- |
| Withdraw calls that were only foreseen when memory is short | It does nothing for the `map`, nor for chains that were stolen, which outlive their victim's wish. Not built. |
| Put plain calls in the backlog with the items | They could be stolen, and the deepest would go first. A foreseen chain could then starve the one that is needed, and its failure ends nothing. Not built. |
| **Hold them in a queue of their own** | Chosen. Calls that descend from a top-level call by real requests go first, and then the deepest. |

The number of chains that may grow is the one that already narrowed a `map`'s window: each may become as long again. Calls down to a depth of 16 are never held.

## What each step gained

Single runs on a new cluster of two workers with 4 slots and 2 GB each, while other work held the machine at a load of 40 to 80 on 32 cores. Trust the executions more than the times.

| Step | Two plain branches | A `map` of 1,000 chains | One chain |
| --- | --- | --- | --- |
| Before | No end | Not run | 15 s |
| Chains take turns (cba51217, in part) | 39 s, 584,000 executions | 22 s, 298,000 | |
| After 20,000 deep calls with none ending, about one chain goes on (cba51217) | 32 s, 141,000 | 17 s, 95,000 | 19 s |
| Doomed parents unwind without decoding the trace (b29444c4) | 30 s, 140,000 | | 15 s |

The first step alone still spends nearly the whole budget, because the free part of it falls only with the square root of the depth. The third took decoding from 14% of a worker's samples to 5%.
Last, a recursion that seems endless no longer looks ahead, which had been 12% of the samples (e5b28c76). We did not time that alone.

## Where that leaves the goal of 10 s

The same cluster with three coordinators, on an 8-core machine that ran nothing else:

| | On a new cluster | The next run |
| --- | --- | --- |
| One chain | 9.5 s | 12.3 s |
| A `map` of 1,000 chains | 16.2 s | 6.6 s |
| Two plain branches | 30 s | 26 s |

So the goal is mostly missed. A chain's profile is flat: each level is a hand-over from a slot to the scheduler and back, with a frame to the hub, and the compilers use as much CPU as the slots.
We did not find why the second chain was slower than the first, or where the time of two branches goes. One guess is the first 2,000 levels, each of which waits for its grant behind the other chains' messages.

Part of it was later found to be `DueWork`'s walks along the chain. [That entry](bugs/bushy-recursion-crawls.md) also extends the turns to a `map`'s items, and scales the 20,000 calls to the budget.
