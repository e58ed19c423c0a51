# Showing why a run was slow

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

A trial program prices 4,000 trades. One needs a chain of 3,000 tiny dependent calls, and one takes 3 s alone. The slots
were 7% busy, and the table of functions pointed at the function with most time on slots, which was not the cause. It
named no trade. A profile has to be always on, since nobody knows beforehand which run will be slow. So it must fit a
night of 4 billion calls on 800 workers, and cost under 1% at COST 10.

## What was chosen

Workers add a `Sample` for each run to the report that they already send twice a second. No message is new.

| Part | How | Bound |
| --- | --- | --- |
| Use of slots | A sample has the run's time on slots since the last, with unfinished steps. The leader spreads it over periods that double in length. | 32 periods |
| Critical path | An attempt remembers its longest wait. As it ends it puts itself on top of that call's path, with one step for each function. If the call ran elsewhere, the path ends in its key, and the leader joins the parts. | 12 steps; 24 paths on a worker, 144 on the leader |
| Slowest calls | A body reads the clock as it ends, and compares its time on slots with its function's floor. | 5 warm and 2 cold for each function, 40 in all |
| Bytes of arguments | One more counter in the table of functions | |

A worker tells each path or call once, and two of each in a report unless it is polled. Only new records are told, so
the traffic falls as the run goes on. With one worker's share of a night in `RunSamplerTest` (5.1 million calls, 300
reports, exponential times), fewer than 2,000 calls are described and fewer than 140 are told. The leader writes the
joined path, the slowest calls and the periods as one part of the control log, once a second at most. A whole profile
was 8 KB of JSON for the stress model and 12 KB for the VaR model.

## Options that were not built

- **Use of slots from the table's times.** They count a step when it ends, so a call of 3 s would be one spike, and a
  client's lambda has no row.
- **One record for each long call, joined on the leader.** Every call of a chain is long, so 3,000 of them would push
  out all else. Merging by function on the worker keeps the chain's exact length in one step.
- **The path from the sample of stalled waits.** That sample has no arguments, and no wait under a second. It is used
  only for what has not ended.
- **Decoding arguments on another thread, as `status` does.** Decoding can run constructors, comparators and `hashCode`,
  and a `@Knot` call from a foreign thread is blamed on the program. That is tolerable when somebody asks about a call
  that has lasted a second, but not for every run. So the body's own thread describes the objects that it already has,
  and `Preview.unseen` calls none of their methods but the JDK's.
- **Sampling at random.** One slow trade in 4 billion calls would never be drawn.

## What the trials showed

Three workers of eight slots shared three cores, from the archive.

- The trial program ends with "used 7% of 24 slots, because a chain of 3,001 calls of Slow.accrued(int, int) took 13.4 s,
  beneath Slow.pv(int, int) with 3210", and trade 1234 heads the slowest calls. With the control leader killed half way,
  the path was the same, and 1.2 s was shown as not known.
- **One list by time hid the planted trade.** In the VaR model a trade that sleeps 400 ms was 14th, behind first calls of
  up to 6.3 s that loaded Strata's classes, and behind curves. It was on the list only because cold calls and each
  function have few places. The list is now in the order of the table of functions, cold calls last, and the trade has
  the first five rows.
- **An open run's reason was wrong.** While the chain was still running it said that no chain stood out, since the path
  has only calls that have ended. It now uses the stalled waits too.
- In a lattice of 500 steps on two workers, the path changes worker so often that the kept parts end after 21 calls. The
  rest is one row, marked as not sampled, and the reason names the recursion. The stress model's path also ended early.

## Cost

`SECONDS_EACH=8 bin/bench 10` on 32 cores, alternately:

| | Calls a second | CPU for each call, us |
| --- | --- | --- |
| Before | 445k, 555k, 536k | 51.9, 40.8, 41.5 |
| After | 546k, 537k, 577k | 41.2, 40.6, 39.5 |

Each run has its own seed, and the seeds differ by more than 1%, so this shows only that there is no large cost.
async-profiler at COST 10 put 0.6% of two workers' samples in the new code: 0.27% describes arguments, 0.24% reads the
clock, and 0.1% builds paths. It charged another 0.26% to `countSlotTime`, most of it inside the clock reading that slots
made already. The coordinator had 0.04%. In the lattice, where every call gets a path, the workers had 1.1% and the
coordinator 0.2%. A profiler does not see what the larger attempts and calls cost in cache misses.

Not measured: the control thread with 800 real workers, and what the first description adds to a cold worker's first call.
