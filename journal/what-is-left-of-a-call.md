# What is left of a call's cost

## The problem

After [rows](rows.md) and [sections](sections.md), an empty call cost 15 to 17 µs over all nodes, against a goal of 7. On separate machines a call at COST 10 took 29 µs of a slot for 17 of arithmetic,
and a worker's scheduler seemed to take 0.6 to 0.85 of a core at any rate. We looked for a few large costs.

**There are none, and the goals are missed.** Five changes took about 0.6 µs from a worker's 9. On 32 cores that is within the spread of the runs.

## Where a worker's time goes

These are two workers of 8 cores on separate machines at 6d27e7b0, sampled for 15 s with async-profiler at COST 10. Their times are divided by the run's mean rate of 232,000 results a second for each worker.

| | µs a call |
| --- | --- |
| The model's arithmetic, which takes 17 on an idle core | 19.4 |
| Slots: parking, waking and resuming threads | About 2 |
| Slots: finding a curve in the cache, and copying it | 0.9 |
| Slots: encoding and hashing, the maps, queues, clocks and checks | About 3.2 |
| The scheduler: reading ahead the rows, requests and results that it is about to use | 1.3 |
| The scheduler: TLS and the kernel | 0.4 |
| The scheduler: the rest | 1.6 |
| Collections | 0.9 |

So the worker used 6.9 of its 8 cores, and two thirds of that was arithmetic. **With no overhead at all it would be 1.5 times as fast.**

- **The arithmetic is a seventh slower on busy cores.** Here it took 2.16 ns a round against 1.85. We suspected [the spill](woven-loops.md), and read the two sampled loops of a running worker: both were in registers.
  We infer that virtual cores share real ones.
- **The scheduler has no large fixed cost.** It took 3.3 µs a call there, and 2.9 to 3.4 on one machine at 140,000 a second. No scan had over a fiftieth of its samples.
  On a cluster of the night's size it had 19 samples for each 100 of the slots', against 13, in much the same methods. We did not explain the runs in which it took 5 µs. Their hosts were the busiest.
- **The guard and the profile are small.** Their frames have 2 to 5% of the slots' samples at COST 0.

## The roofline

A read that misses the core's own cache costs 150 to 230 ns on these machines. A call allocates 3.3 KB, so that cache is emptied every 300 calls, and a round trip lasts thousands.
By the sampled instructions, about two fifths of the slots' time at COST 0 is such reads, and by the methods, as much of the scheduler's. The rest has no method above a twentieth.

| For each call | Misses one after another | µs |
| --- | --- | --- |
| 1.6 hits in the cache | 2 to 4 each | 1.1 to 1.3 |
| Half a parked thread: its request, strand, thread, continuation and stack | About 7 each | 0.6 on slots, and about as much in the scheduler and collector |
| Four visits of the scheduler to a row | They overlap | 1.1 |

That is about 3.5 µs before any instruction counts, and the whole worker's budget was 4.5. The prototype that set the budget did nothing for a row in its scheduler.

## Method

A worker of 6d27e7b0 and a new one, of two slots each, ran side by side in one cluster on six cores of a very busy machine, at COST 0. Each thread's CPU is divided by the bodies that its worker ran. Every digest was right.
Two JVMs of one build differ by up to 5%, which is more than any one change. So each change is judged by the samples under its own methods, or by a count.

## The changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The cache gives up the oldest of a key's four places, in place of a random one. | Bytes of `Wait` objects a call, which count parked threads, at 40,000 portfolios | 39.3 | 32.3 |
| `KeyHasher` pads short arguments itself, and has the JDK only compress them. | µs under `keyOf` | 0.32, 0.31, 0.33 | 0.13, 0.12, 0.12 |
| A small result is copied once on its way to be saved, and arrays are not examined for sharing. | Bytes allocated a call, with the two changes above | 3,287 | 3,086 |
| The cache keeps each entry's bytes beside it, so that both are fetched at once. | µs to find and decode results, with more hits after | 1.22, 1.36 | 1.11, 1.16 |
| The scheduler reads a batch's `Rows` in a pass of their own, and no outcome for a grant. `Loneness` has its own cache line. | µs under `beforeReceiving` | 0.53, 0.58, 0.50, 0.53 | 0.48, 0.50, 0.50, 0.50 |

The first change alone showed no gain in CPU: 8.61 µs against 8.62. The last is at the edge of what can be seen. All five together, run by run once warm:

| µs a call | 6d27e7b0 | With the changes |
| --- | --- | --- |
| Slots | 4.33, 4.28, 5.52, 5.87, 5.31 | 4.06, 3.83, 5.10, 5.25, 4.74 |
| Scheduler | 3.09, 2.93, 3.62, 3.84, 3.15 | 3.17, 2.74, 3.55, 3.67, 2.88 |
| Collections | 0.68, 0.59, 0.48, 0.70, 0.52 | 0.80, 0.55, 0.71, 0.87, 0.49 |

The last three were being profiled, and the last two have 40,000 portfolios where the others have 10,000. It is one pair of JVMs. Collections may have become dearer.

### Which entry to give up

A small program drew curves as the model does, one scenario after another, into 262,144 places. These are the misses for each position.

| A worker sees | Random | Oldest | Oldest unused | No limit |
| --- | --- | --- | --- | --- |
| 6,000 of 40,000 portfolios, as in the night | 0.516 | 0.475 | 0.475 | 0.470 |
| All 40,000 | 0.341 | 0.264 | 0.251 | 0.195 |
| All of 1,000, as in `bin/bench` | 0.223 | 0.215 | 0.216 | 0.215 |

A random choice pushed out the present scenario's curves while the last one's stayed. Marking use would have slots write to shared lines, for almost nothing. A larger cache cannot help the night.

## On 32 cores

`SECONDS_EACH=10 bin/bench 0 10`, with the builds in turn on AMD EPYC cores, in two sittings. The later build also has moves of packages. Every digest was right, and no call ran twice.

| | 6d27e7b0, run by run | With the changes |
| --- | --- | --- |
| Seconds that the cores waited for their host | 96, 54, 39; 9, 144, 0 | 71, 67, 0; 1, 3, 36 |
| COST 0, µs a call over all nodes | 28.2, 20.2, 19.6; 23.6, 19.7, 17.2 | 19.3, 19.1, 16.1; 17.4, 18.7, 19.4 |
| COST 0, million calls a second | 0.81, 1.14, 1.19; 1.07, 1.08, 1.37 | 1.16, 1.20, 1.49; 1.44, 1.24, 1.18 |
| COST 10, µs a call | 38.2, 35.6, 36.9; 34.6, 37.2, 33.2 | 35.7, 34.6, 32.2; 32.2, 33.2, 34.5 |
| COST 10, million calls a second | 0.66, 0.74, 0.72; 0.82, 0.67, 0.83 | 0.73, 0.77, 0.85; 0.88, 0.81, 0.77 |

The medians flatter the changes, since the old build met the busier host. The runs that waited under a second give 17.2 µs against 16.1 and 17.4 at COST 0, and 33.2 against 32.2 twice at COST 10.
The peer was not run again. Twice its rate is 1.2 million a second, or 27 µs of the machine for a call, of which the arithmetic takes 19.

## Tried, or weighed and left

| Idea | Result |
| --- | --- |
| Reading a key's first entry before its tags | At first it cost 0.15 µs more, since the generic type's cast read an entry that was seldom the wanted one. It is now read as an `Object`. |
| `prefetchw` for allocation, in place of `prefetchnta` | 9.16 µs against 8.95, in one run |
| `ChangeableSettings.shownBy`, for each result of a client's `map` | Its lookup takes 50 to 90 ns alone, of about 450. A smaller table would save about 30, so it is as it was. |
| A `ByteSink` for each slot | It would save 15% of the allocation, or about 0.15 µs by arithmetic. A thread can leave its slot while a method handle is linked, and a shared buffer would then give a wrong key. |
| A cache in one ring of bytes, as at the hub | Collections would not copy it, but every hit would need a new `Outcome`. Not built. |
| Starting several scenarios' calls in turn | Fewer callers would join a curve in flight: about 0.9 µs in `bin/bench` by arithmetic, and nothing in the night. Not built. |

**A wrong trail.** Profiles gave 2 to 3% to `CallTimes.consider` in some JVMs and to `Stamped.hasStamp` in another. By address, no instruction there stood out.
The compiler's tables had charged them with a neighbour's code, even with `-XX:+DebugNonSafepoints`.

## The servers

We changed nothing there. In the same run a hub's thread took 0.65 of a core, and a fifth of that was reading ahead in its tables for claims by key.
A coordinator that led nothing spent 22% of its CPU in the kernel's clearing of new pages, for the files of logs and merges. Those may be [pages that the host has yet to provide](first-minute.md), which we did not check.

## What could still be large

- **A whole scenario for each worker** would cut the night's misses from 0.47 to about 0.26 for each position, with their parked threads and their claims by key. [It needs nine seconds of work in hand](dealing-stretches.md).
- **Grants by the block,** with no table of lone rows, would spare the scheduler most of its visits. A hub must first tell one worker's two claims of a key apart.

By arithmetic each is about 1 µs of a worker's 30 at COST 10.
