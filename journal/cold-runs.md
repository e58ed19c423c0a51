# Where a cold run's time goes

## The problem

The default `stress` reached 60% on a new cluster of 32 cores, against a goal of 80%, and programs from a new jar had a goal of 75%.
Workers had also gained a write barrier, stop checks and an allocation count, whose costs nobody had added up. **Both goals are still missed.**

`bin/shapes --cold` prints the CPU of each kind of thread. The figures below are single runs on 32-core virtual machines that ran nothing else.
Their hosts had other tenants, and the same build differed by up to 5 points between machines, so trust CPU-seconds more than shares.

## The roofline

This is `bin/shapes --cold 100:40`, in CPU-seconds, before the changes below. At 80% all but the first row must fit in 98.

| | 36bc172 | With the new shard log and the guard |
| --- | --- | --- |
| The calls' own work | 364 | 392 |
| Slots, beyond that | 54 | 54 |
| Compilers of workers, and of coordinators | 23, 18 | 24, 13 |
| Schedulers | 14 | 14 |
| Hubs, shards and their logs | 52 | 24 |
| Idle, collection and the client | 70 | 52 |

Ten JVMs each compile much the same code, for 37 s in all. The first two seconds leave about five cores idle, and the last half second about half.

## Kept

**No stack walk for a new thread.** A virtual thread that inherits nothing asks for the system class loader, and the patched JDK answers that by walking
the stack. It was 17% of the slots' samples at COST 0. Threads now inherit from their slot, which has nothing to pass on. With the two other changes to
slots below, their time for an empty call went from 6.6 us to 5.2.

**A stop check that compares.** We had measured the check only in optimized code, where it is free. We found its cost by accident: with the quick
compiler alone the stress model ran at 15%. These are nanoseconds for one round of its loop, in a throwaway program:

| | No check | Calling the call site | Comparing its target |
| --- | --- | --- | --- |
| Interpreter | 23 | 261 | 47 |
| Quick compiler, gathering a profile | 1.8 | 22.3 | 3.3 |
| Quick compiler | 1.9 | 4.6 | 1.8 |
| Optimized | 1.8 | 1.8 | 1.8 |

**Limits on inlining, by name.** A compilation log gave 60% of the optimizer's time on a worker to our own scheduler, slots and codecs, and to a program's
functions with those copied in. Each is compiled again when a rare branch is first taken. `worker.args` names 24 methods that are no longer inlined, and
the ciphers are optimized sooner. The list alone took the workers' optimizers from 17 s to 14. With the stop check, the slots' time beyond the work in
`100:24` fell from about 30 s to 21, and its efficiency rose from about 60% to 65%.

**No pooled chunks in the slots' queues.** The scheduler spent 3% of its samples waiting for a slot to finish a poll. We did not time this alone.

## Tried and dropped

Each is `100:24` from cold, where the defaults gave 51 to 60% and the workers' optimizers 16 to 17 s.

| Option | Result | Why not |
| --- | --- | --- |
| `FreqInlineSize=100` and `InlineSmallCode=600` on workers | Optimizers 8 s, 59% | It would also limit inlining in users' pricers |
| Netty and TLS never optimized | Optimizers 5 s less over all nodes, 65.1% against 64.6% | Within the noise, and untested with large values or many links |
| The class cache trained with the optimizer, and its profiles replayed | Optimizers 24 s, 54%, and the build 23 s longer | Worse. We had expected the most from this. |
| Six optimizer threads | 55% | No gain, although we had guessed that users' loops queue behind our methods |
| No profile of branches; or no quick compiler | 60%; 59% | No gain |
| 4 or 5 workers of 8 slots | 59%, 59% | No gain |
| 2 workers of 16 slots | Compilers, schedulers and hubs 25 s less, 62% | COST 0 falls to 750,000 a second, since a worker has one scheduling thread |

The last row is the best lead. One JVM with several schedulers would compile once, and keep the peak. By that row it is worth about 4 points. It is not built,
because the heap's budget and the replacing of a crashed JVM assume one scheduler in a process.

## Where that leaves us

One machine ran both builds in turn. Its host withheld 2 to 4% of the time in the stress rows. Every answer was right, and the stress model ran each call once.

| | 36bc172 | Now | Goal |
| --- | --- | --- | --- |
| `stress` from cold, twice | 58%, 64% | 65%, 65% | 80% |
| COST 0, second run on a cluster | 829,000 a second | 1,175,000 | About 2,200,000 |
| COST 10 | 680,000 | 761,000 | About 1,200,000 |
| COST 100 and COST 1000, in runs of 9 to 10 s | 80%, 89% | 83%, 93% | 90%, 95% |
| CPU for an empty call: workers and servers, without compilers | 11.6 and 11.5 us | 8.9 and 5.8 us | 8 us together |
| `big-tree` from cold | 57% | 62% | 75% |
| `skewed` from cold | 66% | 67% | 75% |
| `vectors`, after `skewed` | 57% | 57% | 75% |

On a quieter host COST 0 reached 1,303,000, COST 10 858,000, the cold stress model 68% and `big-tree` 66%. The shapes leave out the client's start, which takes
about 1.2 s, or 4 points. Its profile is flat: connecting, reading options and weaving.

- **COST 0** is held by the schedulers, at 3.1 us a call and 82% busy. A third of that is prefetching objects that a slot last wrote. Eight workers of four slots gave no more,
  in a run that also paid for new memory. Arrays of keys in place of a request, a call, an attempt and a strand for each item are not built.
- **A new virtual machine** charges for the first touch of each page. The first cold run on one spent 30 s more in the kernel than later ones.
- **`big-tree`** is about 440 levels deep, and ends with 1.5 s in which its spine returns alone, one saved hop at a time. By arithmetic, 50 million calls on 800 cores have
  550 levels. The last 380 cannot feed the cores on the way down (2 s at 5 ms a claim), and all return alone (6 s at 11 ms a hop), so a bound of 19 s gives 70%, near the 68% that was
  measured. Only finishing the spine early would help, and a scheduler cannot tell which child that is. This was not simulated.
