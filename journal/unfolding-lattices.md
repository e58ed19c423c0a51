# Unfolding lattices, and sharing out deep chains

## The problem

A model wrote six programs from the manual alone (`verify/bench/kinds`), before it read the scheduler. The scheduler was then tuned on them, and no second set has judged it.
The three deep ones did not finish on 32 idle cores. These are single runs of `bin/kinds` on a new cluster, stopped at 50 s.

| Program | Bound | What the slots did |
| --- | --- | --- |
| `Option:1500`: 1.1 million cells of 0.2 ms, which work on the way up | 8 s | 4 cores for 15 s, 15 cores for 20 s, and then none |
| `Alignment:1200`: 1.4 million cells of 0.3 ms, which work on the way down | 15 s | Three waves of up to 24 cores, with 2 to 8 between them |
| `Ledgers:600`: chains of 2,000 calls of 0.4 ms | 17 s | Nothing for 35 s |

The simulator's `triangle`, `square` and `chains` have the same shapes. We also printed each worker's counts and its deepest frames once a second, in the simulator and on real processes.

## The limit

A level costs a claim's round trip on the way down, and a hop, with its syncs, on the way up. A lattice of 1,500 levels therefore takes 1,500 hops at least, and fills 32 slots only while a level has
32 hops' worth of work. So **all of a level must be under way at once.** A strip that is found late goes down and up through every level by itself, at a hop for each, however few cells it has.
Nearly every cause below made such a strip.

## Causes

| Cause | How we knew | Change |
| --- | --- | --- |
| After 20,000 calls with none ended, on any heap, a recursion was taken for endless and one chain went on. | The trace, at 100 MB of a budget of 830 | Down to a depth of 10,000, calls count only once half of the budget beyond 1 GB is used (`Budget`). Heaps of up to 3 GB are as before. |
| While calls were being dealt, a worker waited 4 ms or more for company, although it took no more of them. | Simulated round trips of 8.3 ms, where 0.6 is usual, with every slot idle | It is not in plenty while it surges or seems endless. |
| The shallowest requests were kept back for thieves, and threads looked ahead only for want of work. In a lattice those are the rim, whose cells have one caller. | 16 requests stayed queued all through the descent. | While deep duplicates of a recurring function keep coming, the window is 512 steps a slot, there is no stock, and every thread looks ahead (`Lattice.isUnfolding`). |
| A call that was held back for memory never joined the threads that can be woken to look ahead. | At the end, 5,000 old frames on each worker waited while one diagonal after another went down and up. | A request joins them whenever it is attached to its call. |
| The budget took each cell for the top of a chain as long again. That allowed about 400 cells at a time, with 7 GB free. | By arithmetic, and held calls in the trace | An unfolding lattice is exempt until half of the budget is used. |
| Work that has begun went before new calls, so a late descent starved until the ascent had ended. | Simulated chains ended up to 600 levels behind the rest. | Short steps of a descent take their turn with begun work (`Attempt.descends`). |
| A chain stayed with the worker that took it, and the first to see a call end took all the rest. | Executions were 86% off the mean. | While a worker has many long chains, each is scattered at depth 32 and every 256 levels on (`Chains`). Each move widens the window a little. |
| The search for stalled waits read every call in flight, during which nothing was scheduled. | 24% of the scheduler's samples | It reads a random 8,192. So with more in flight, `status` shows the oldest waits of a sample. |
| A function's length is guessed high until a call ends, so every cell was named to the control group. | 10% of the scheduler's samples | Not while the steps of a descent average under 0.5 ms |

[Looking ahead](where-a-pass-ends.md) had two more.

## What each step gained

These are simulated, on 4 workers of 8 slots and one seed. The first row's lattices and chains were a fifth larger each way.

| Slots' time used, and executions off the mean | `triangle` | `square` | `chains` | `plain-grid` |
| --- | --- | --- | --- | --- |
| Before | 55%, 3% | 73%, 1% | 47%, 7% | 77% |
| The first three changes | 76%, 1% | 62%, 0% | 41%, 86% | 80%, 2% |
| Chains move | | | 60%, 5% | |
| Descents take their turn | 82%, 2% | | 78%, 5% | |

`square` does its work on the way down, and then climbs 1,000 levels with nothing to do. That took 4.3 s after and 5.5 s before, at the larger size. We did not run the old code at the smaller one, so it may have lost something.

## On 32 cores

Single runs on a new cluster of five coordinators and five workers, on AMD EPYC cores, with the client's start. The bound is the work over the cores, and counts no hop. **The goal of 60% is missed.**

| Program | Before | After | Slots' CPU-seconds, and the work | Compilers | Collections | Schedulers | Other server threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `Option:1500` | Unfinished at 50 s | 20%, in 43.7 s | 464, 278 | 100 | 51 | 80 | 189 |
| `Option:1400`, with cells of 0.9 ms | Not run | 50%, in 61.8 s | 1,185, 989 | 97 | 24 | 76 | 211 |
| `Alignment:1000`, with cells of 0.9 ms | Not run | Unfinished at 68 s, for a bound of 32 | 1,227, 1,010 | 102 | 30 | 102 | 222 |
| `Ledgers:600`, without the fourth and fifth changes | Unfinished at 50 s | 41%, in 41.3 s | 733, 538 | 72 | 16 | 50 | 150 |

Without those two changes, `Option:1500` was still unfinished at 50 s in three runs of three.

### What stands in the way

- **The descent takes about 11 ms a level,** or 15 to 17 s of `Option`, with a fifth of the cores in use. The whole front passes from the schedulers to the slots, the hubs and the shards in step, in code that is still being compiled.
  A scattered cell also goes through the control leader and a slot before it is claimed. We did not separate these.
- **A deep call costs a slot 160 to 200 µs beyond its work,** where a call in a tree costs 40. We guess that each frame was frozen in code compiled before any call had returned, and is deoptimized when it resumes. That is a small part, as [a later profile](#the-search-for-cycles) shows.
- **A cell costs the schedulers and servers about 270 µs,** of which over a third is in the kernel. A front has a few milliseconds of work in hand, so frames and log entries are thin. Waiting longer would lengthen every hop.
- **The way up is a hop for each level,** of 8 ms or more under load. `Alignment` had done its work at 51 s, and then had 2,000 levels to climb. Going down deepest first would overlap half of that, and would make late strips in `Option`. It was not tried.
- Each worker's young collections copy the waiting frames. They took 1.2 s in all and up to 0.5 s each, and the front soon waits for whichever worker has stopped.

On 48 simulated workers with round trips of 2 ms, `triangle` used 40% before these changes. Nothing was run on many machines.

## The search for cycles

`Alignment` was listed above as unfinished. At sizes 400 and 500, on six cores of a very busy machine, it finished with the right answer in four runs of four. Its last 12 to 23 s were the climb, with about one core in use or less.
So we take the run above to have met its time limit on the way up. That size was not run again.

Those runs showed another cost. Nearly every cell has waited for over a second, so workers reported as many waits as they were allowed, and the control leader kept them, since each led to a fresh one.
Its search for cycles was 84% of its thread's samples. That thread also passes on the scattered cells, which wait meanwhile.

While calls of a run begin or end on a worker, a wait deeper than 16 now counts as 256 against what that worker may report (`StallReporter`). Reporting none would leave a cycle unseen until all other work had ended.

| | Before | After |
| --- | --- | --- |
| Waits a second at the leader, in the simulator's `cycle-amid-chains` | 13,118 | 816 |
| Its cycle, beside 40 chains that take 48 s | Found within 25 s | The same |
| The control threads' CPU in `Alignment:400` | 19 s, 14 s | 7 s |
| That run | 66 s, 50 s | 48 s |

**No gain in the run's time was shown.** The last figure before and the one after were taken in turn, and the machine's load moved more than that. A long, deep cycle beside moving work is now found later, by an amount that we did not measure.

We also checked the guess about deep calls, in a profile of `Ledgers:60`. A call cost its slot about 90 µs beyond its work. **Deoptimizing was under a tenth of that,** and a third was reading the stack to look ahead, which finds nothing in a chain.
Sparing a function's first wait that look would also spare a rare body with two long callees, so it stays. In the schedulers, writing thin frames took 35%, and scheduling 28%.

## Why it is sound

Only the order and the place of claims change. Every call is still claimed before it begins, and a moved chain is a loan like any other, which its lender takes back in time.
The risks are to memory and to errors. An endless recursion may now use half of a large budget before it is held to one chain, so its error comes later on large heaps, by an amount that we did not measure.
A chain that has moved has a message for every 256 levels on its way to being stopped.

## Wrong guesses and dropped designs

- We blamed the idle end of `Option` on loans, and then on the rations of looking ahead. We changed the rations, and the end stayed. Only printing the deepest frames showed one diagonal at a time. The simulator had stopped showing it, since its budget no longer held any call back.
- At first any worker that surged moved its calls at depth 32. That also caught lopsided trees, whose deep calls then could not be stolen, and one seed was 18% off the mean. Chains are now told by having 16 waiting callers for each call that moves.
- **A descent with no round trip for each level was not built.** Beginning a call before its grant runs duplicates twice, and a lattice is mostly duplicates. A pass could instead interpret the callees too, and start every 32nd descendant.
  Those calls would have the wrong depth, on which the depth limit and the search for endless recursion rest. The round trips are also the smaller part: the way up costs a hop for each level whatever is done.
