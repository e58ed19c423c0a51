# One budget for each worker

## The problem

Three runs at once brought down 16 workers of 8 cores ([the bug](bugs/19.1-three-runs-at-once.md)). Workers held a million calls each, where one run alone had 0.2 million.

Three things were missing. Each run had a window of its own, sized as if it had all the slots. Nothing counted results on their way to disk, except by their bytes, and those are few.
And the one shared limit was a third of the heap, which is three million waiting parents on a worker of 32 GB.

## Showing it

`bin/simulate one-rerun three-reruns ten-reruns` has four workers, each call of which stands for eight. One of ten shards can take about half of what they could send, and a worker is killed after 4 s.
Our first try had a shard three times as fast. It was then no bottleneck, and live calls still grew from 4,100 to 10,300 with three runs. So the windows alone add up, and a slow shard multiplies that.

These are one seed each, watched for 20 s, before the servers' [queues were bounded](bounded-queues.md).

| Runs | Most live calls on a worker, before | After | Results a second, before | After |
| --- | --- | --- | --- | --- |
| 1 | 18,200 | 14,200 | 20,100 | 22,400 |
| 3 | 66,400 and rising | 19,700 | A call waited over 10 s, which ends the trial | 21,400 |
| 10 | 181,000 | 15,900 | The same | 23,000 |

The simulator did not show workers being lost in turn, since the check of the ten seconds ends it first. It does show the long turns that lead there: 88 ms with one run, against 20.

## The design

`WorkerBudget` has three limits, and `Budget` is one run's part of them. A run may have its share by weight, or whatever the others leave, if that is more. So one run alone meets the limits that it had, and the sum is at most twice one run's while shares settle.

| Limit | Size | Why it cannot deadlock |
| --- | --- | --- |
| Steps that are claimed or ready | One window. A run counts for the part of an ample window that it fills, so sixty small runs take next to nothing. | Shards and slots free them. |
| Calls that still need a shard | 2,048 for each slot, and one more for each result saved in about the last second. One that is over half a second late counts as 16. | A run is stopped only while a shard owes it answers. |
| Memory | A third of the heap, as before. The last quarter is for runs that are under their shares, and an eighth for large results. | The call that plain Java would be in is exempt, as before. |

Every run may have 64 calls for each slot whatever the others have, so an analyst's `map` is not paced by a night's weight. With over 32 busy runs that shrinks, down to two.

**Waiting parents are not limited by number.** A lattice needs millions of them, and so may a crowd behind one hot key, and they cost the servers nothing. In a tree their number follows from the other limits: it is the rate of results times a parent's wait, and lateness bounds that wait.

## Options

Only the chosen one was built. The others lost by arithmetic.

| Option | Why it lost |
| --- | --- |
| A second's results, with no weight for lateness | All that is under way gathers at the slow shard, which does a tenth of the saving. It would owe 10 s of its work, and 80 s with 80 shards. With the weight it owes half a second, and 60 ms more for each shard. |
| Halve a limit on delay and grow it otherwise, as TCP does | Some shard of 80 is always pausing, and each pause would cost every worker a slow climb. A count of recent results needs no such state, and doubles in a round trip. |
| Stop while too many calls are late, as CoDel drops | For half a second after each stop a worker would send at full speed, so the queue would swing by the ratio of its speed to the shard's. |
| A limit for each shard | A parent needs all shards. Its other calls would go on, and the parents would pile up instead. |
| A rate that the control leader hands out, as Ratekeeper does | It needs a new message and a leader, to tell a worker what it can see for itself. |

The price of going by delay is a shard that is slow without being full, such as one whose syncs take two seconds. Workers then keep only about 128 calls for each slot late, and run slower than that shard could bear. We did not measure that case.

## Large results

A window is learnt from the calls before, so the first large results come with thousands of calls granted or lent. A slot therefore takes each result's bytes from its run's room as it ends, and a granted body that finds none is given back.
A value that comes with no room is dropped, and claimed again later, which is sound since it is saved. Making the slot sleep was simpler, but a call's time on a slot counts against its limit, so an outage would have failed sound calls.

## What it costs one run alone

Four runs of each in turn, on 32 idle cores of an AMD EPYC, with five coordinators and five workers. "After" is f995bbe6 with only these changes. The figures are medians and ranges.

| Job | Before | After |
| --- | --- | --- |
| `stress --portfolios 40000 --scenarios 10 --cost 10 --warm-up 10`, in thousand calls a second | 802 (632 to 832) | 799 (758 to 866) |
| `stress --portfolios 7000 --scenarios 6 --cost 100`, in seconds | 16.0 (15.6 to 16.7) | 15.9 (15.5 to 16.5) |
| 500,000 forks in one function | 3.3 (3.1 to 3.7) | 3.4 (3.3 to 3.8) |
| 4,000 results of 200 KB | 4.6 (4.3 to 4.7) | 4.5 (4.3 to 4.8) |

No cost shows. That is one machine. [On separate machines](many-runs-on-many-machines.md), with slow coordinators, the old build was faster for its first 45 s, with three times the work under way.

## What is left

- **On those machines ten runs made 66% of one run's rate, and equal users ended up to 2.6 times apart.** Neither is traced. We guessed that the run which comes first in a turn takes the room that the others' answers have just made.
  So we had a run that the budget holds back count for its whole share. In `ten-reruns` the least served run then had 78 and 79% of the most served one's answers, against 80 and 87% without, so that was dropped.
- **The heap still has several readers.** `Heap` sets the budget's size, `HeldMemory` admits parents that hold much in their own variables, and `HeapGauge` serves calls that need much as they compute. They measure what the scheduler cannot count. `HelperRoom` and `SendWindow` are in clients.
- A cancel, a new hub and a shard's new leader each read all of a worker's calls in one turn.
- Behind a slow shard the rate still swings, by a factor of two over a few seconds.
