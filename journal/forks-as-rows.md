# Forks as rows, and what else a worker's time goes to

## Forks

[Rows](rows.md) had gained nothing for `fork`. Each fork was a group of one in the agenda, with rows of its own, and a third of the scheduler's samples were in the agenda's tree.

From a body's fifth fork on, while its worker has plenty of work, the calls go into shared rows of up to 32 (`ForkCalls`). The strand holds those back (`HeldNews`), and this is why none is stranded or overtaken:

- They are posted before any other news of that strand, so the scheduler still sees its calls in their order.
- Its slot posts them whenever the thread leaves it, for any kind of wait or sleep, and the strand does when it ends.
- If a step lasts over a millisecond, the scheduler's watchdog takes them. Without that line, `ManyForksTest` hangs. The strand takes them out to add one, so the watchdog never sees half a row.

A row that is expanded now takes its own place in its parent's order, since several forks of one batch can be due at once.

One worker of four slots ran 8,000 parents of 200 empty forks, on six busy cores. Figures are its µs a call over scheduler, slots and garbage, in warm runs of one JVM each. The last of each was profiled.

| | `fork` | `map` |
| --- | --- | --- |
| Before | 5.0, 3.6, 6.8 | 2.6 |
| After | 3.8, 4.0, 4.6 | 2.8, 2.6 |

So the worst runs, in which collections copied a large agenda, have gone, and the best is no better. The counters of `Order` became fields afterwards, which was not timed.
We did not look for the 15% that `fork` had lost since f31b5cb3: these runs differ by more than that.

## The stress model

A profile of four workers is flat. The largest entry in the slots is the cache's lookup, at 9%, and in the scheduler the prefetching of rows, at 5 to 9%. A call allocates 3.3 KB, and 0.48 threads park for it.
These were tried, with two or three workers side by side in one cluster (`rivals.py`), and dropped:

| Change | Result |
| --- | --- |
| The cache reads a key's entries while it waits for their tags, and `Loneness` has a cache line of its own | Slots 5.27, 4.52, 5.05 µs against 5.10, 4.28, 4.70 without |
| A cache of 32,768 places, against 262,144 | Garbage 0.42, 0.48, 0.51 µs against 0.54, 0.59, 0.80. Slots and scheduler were the same, and the night needs the larger. |
| [A stretch for each worker](dealing-stretches.md) | Threads park as often, and 32 cores showed no gain. |

We also guessed that a short benchmark loses much to its start and its end. Sampled every tenth of a second on 32 cores, it loses about a tenth of a second at each.
In between, a fifth of the cores idle at COST 0, a twelfth at COST 10, and nearly none at COST 100. At COST 0 the five schedulers are nearly full, by arithmetic.

A top-level call of `Cluster.map` costs the worker about 6.6 µs when it is empty, because its lambda parks a thread for the call that it ends with. Those were 57,000 of one worker's 145,000 parked threads in the night.
Treating that call as a tail call, as `map` in `main` does, is the next thing that we would try.

## The scheduler in a quarter of the night

On 24 workers of 8 cores at COST 10, a call took 24.5 µs on the slots, of which the model's own work is 17. Collections took 1.4, and the scheduler 4.5, where it takes 2.5 on one machine.
That thread used 0.6 to 0.8 of a core almost whatever the rate, so **it would stop a worker near the goal's 230,000 calls a second.** No worker was profiled, and the cause is open.

Our guess was the search for the run's oldest call. The control leader names that to every worker, and each goes through all its top-level calls for it ten times a second. `66f149dd` finds it by its ticket.
But with two workers behind [a slow shard](workers-pauses.md), that search had only 1.8% of the scheduler's samples, so we left the change out. The announcer had 5.9%, the reports of stalls 3.9%, and the rest was as flat as without the slow shard.

## Against the start

Two clusters ran at once on the same six cores, each with three coordinators and one worker of three slots. These are the last three of five runs at COST 0.

| µs a call | 5022a272 | 935718a5, with `66f149dd` |
| --- | --- | --- |
| The worker, without compilers | 7.6, 7.8, 6.2 | 8.2, 8.1, 6.5 |
| The servers, without compilers | 6.2, 6.7, 4.8 | 6.3, 6.6, 4.8 |

So an empty call is no cheaper than it was, and may cost the worker 5% more, which is also what two JVMs of one build differ by. **The goal of 7 µs is as far away as before.**
On one host of 32 cores, runs of 5 s took 25 µs a call, against the 14.8 of [another host](one-machine-after-rows.md). The two builds have not been compared on 32 cores.
