# A second look at the worker's cost for a call

## The problem

On one machine of 32 cores every goal for speed was missed, and [the last measurements](one-machine-after-stripes.md) blamed the worker's one scheduling thread.
We profiled a worker again, warm at COST 0 and cold at COST 100. **Two changes gained a little, and the goals are still missed.**

## The roofline

An empty call of the stress model costs a worker about 2.9 us on the scheduler, 5.6 us on the slots and 0.5 to 2.6 us in collections. It allocates 3.1 KB, four fifths of that on the slots.

| Scheduler | Share | Slots | Share |
| --- | --- | --- | --- |
| Waiting for objects that another core wrote, or that left the cache during a round trip | About 38% | Making, parking and resuming threads | About 22% |
| Writing messages, TLS and the kernel | About 18% | Finding a cached value and decoding a copy | 19% |
| Tables, counts, queues and waking threads | The rest | Encoding arguments and hashing them, 2.4 times a call | 17% |
| | | Decoding arguments, and encoding the result | 12% |

By a count of the objects, the scheduler fetches about 20 cache lines for a call. At 30 ns each when they overlap, its floor in this design is near 1.5 us.
The servers take another 5 us. So 8 us for all nodes needs each part at its floor, and no single change comes near it.

This is the default `stress` from cold at `e2565952`, in CPU-seconds. It took 16.4 s, so the cores had 525. At 80% all but the first row must fit in 91.

| | |
| --- | --- |
| The calls' own work, at the speed of one idle core | 363 |
| Slots, beyond that | 31, and 43 to 48 in other runs |
| Compilers of workers, and of coordinators | 26, 15 |
| Hubs, shards and their logs | 24 |
| Schedulers | 13 |
| Idle, much of it in the first second | About 25 |
| Ten spare child processes starting, at 0.9 s each on another machine | About 9 |
| The client, collections, the kernel's threads and the host | About 19 |

We first put the slots' extra seconds down to the cores running slower when all are busy. That was wrong: `BareThreads` on all cores burns at 97 to 98% of one idle core's speed, which explains 8 s.
In cold profiles 7 to 8% of the slots' samples are outside the call's loop, which is about 14 us a call, or 29 s. So 90% at COST 100 leaves about 15 us for all nodes, where a warm cluster spends about 20.

## Kept

**Batches without objects, and prefetching in passes.** A grant or a win is now read from the batch's arrays, and a result's checksum is taken while its bytes are at hand.
The old prefetching followed each call's whole chain of objects, with branches on what had not yet arrived, so few misses overlapped. Each pass now goes one link further for the whole batch.

**A body's strand is made by its slot.** The scheduler used to allocate it right after the attempt. We expect that the two then shared a cache line, which the slot took away. The queues now hold the attempt.

These were measured together, with an old and a new worker side by side in one cluster at COST 0, on 12 cores of a busy machine. The first alone took the scheduler's time from 0.55 to 0.53 of the slots', in two separate profiles, which is within the noise.

| Round | Scheduler, us a call | Slots |
| --- | --- | --- |
| 1 | 2.57 to 2.13 | 4.08 to 4.11 |
| 2 | 1.80 to 1.61 | 3.18 to 3.23 |
| 3 | 1.96 to 1.71 | 3.45 to 3.39 |

We had expected a quarter, and got 11 to 17%.

**No inlining within Netty and TLS.** A profile by compiled method gave 1.5 s of a cold worker's 4.3 s of optimizing to these libraries, and 1.1 s to just two methods that decrypt a record.
They run once for a frame. [Earlier](cold-runs.md) we had dropped the idea of never optimizing them, as untested with large values. This time it was tested, and it loses there.

| Netty and TLS on workers | Optimizing them, in one worker | All workers' optimizers, cold `stress` | Schedulers in `hot` |
| --- | --- | --- | --- |
| As usual | 1.5 s | 18.3 to 21.9 s | 8.3 s |
| Never optimized | Under 0.1 s | 11.3 to 14.2 s | 10.6 and 11.3 s |
| Optimized without inlining, as kept | 0.2 s | Not measured, but see `tree` below | 9.0 to 11.2 s, against 8.1 to 11.0 as usual in the same sitting |

Seven CPU-seconds are about one point of efficiency, which is less than two runs differ by.

## On 32 cores, little gain shows

`e2565952` and `00a29b50` took turns for three rounds of `bin/knotwork stress` and `SECONDS_EACH=8 bin/bench 0 10 100`. The newer commit has other work in it too.
Every digest was right, and executions equalled distinct calls. The older commit's first round paid for the machine's untouched memory and met a busy host.

| | Before | After |
| --- | --- | --- |
| From cold | 62.4, 67.4, 70.9% | 70.6, 69.8, 71.3% |
| COST 0, million calls a second | 1.09, 1.55, 1.55 | 1.61, 1.55, 1.73 |
| COST 0, CPU for a call in us | 19.7, 13.3, 13.7 | 13.9, 14.3, 13.2 |
| COST 10, million calls a second | 0.78, 0.88, 0.91 | 0.89, 0.90, 0.90 |
| COST 100 | 81.5, 86.5, 84.4% | 83.7, 84.0, 84.9% |

The medians from cold and at COST 0 are higher, but the ranges overlap. So it is with `Unseen.java`, where each round ran `tree` on a new cluster and then `hot`, with a bound of 10 s and right answers.
Only the compilers' saving lies outside the noise.

| | Before | After |
| --- | --- | --- |
| `tree` | 59.8, 60.5, 63.0% | 61.4, 66.8, 64.7% |
| Workers' optimizers in `tree` | 17.8, 17.5, 15.4 s | 14.2, 12.9, 13.2 s |
| `hot` | 50.1, 59.1, 65.0% | 59.0, 66.5, 65.0% |
| Workers' optimizers in `hot` | 21.6, 20.0, 17.5 s | 15.6, 13.8, 14.3 s |

## Tried and dropped

These are single runs on 32 cores, unless the row says otherwise. The host was busy during some, so compare CPU-seconds.

| Option | Result |
| --- | --- |
| A hand whose share of resumed steps follows the queues, to make fewer threads (`2ad1d9f2`) | Slots took 4.23, 3.47 and 3.70 us, against 4.11, 3.55 and 3.63 side by side. |
| A young generation that starts at 256 MB on workers and 128 on coordinators, and grows slowly | On untouched memory it saved 8 s in the kernel and cost 8 s in collections. On touched memory it cost 2 s. |
| A fixed young generation of 384 and 128 MB | 65% from cold, against 69%. |
| Two workers of 16 slots, or four of 8 | 68% and 67% from cold, against 69%, although two workers' optimizers took 6 s in place of 20. |
| Five workers of 8 slots | No fewer idle cores. |
| Eight workers of 4 slots at COST 0 | The schedulers fell to 47% busy, and ten cores still idled. The rate did not rise, on a busy host. |
| Six workers and five shards at COST 0 | 1.50 million a second against 1.27 and 1.31, but those two paid for new memory. It would add a JVM to every cold run. |
| Coordinators that never optimize Netty and TLS, and then also optimize ten times later | Their optimizers fell from 11 s to 7 and 4, and their hubs and shards rose from 16 s to 20 and 24. |

The run with eight workers corrects our guess that the scheduler alone holds COST 0. With five workers it is 77% busy and the three shards' threads 55 to 70%, so relieving one of them gains little.

## Not built

- **Several schedulers in one JVM.** It would compile, load and weave once for all of them, and start two spare children in place of ten: about 25 s of the table above, or 4 points. Functions, the cache and the heap's budget each assume one scheduler.
- **Letting the slot unpark a waiting thread.** It would take 7% from the scheduler. But a thread that is pinned to its slot would then depend on another slot being free.
- **Commits that name their claim by position.** Keys are under a twentieth of the scheduler's time, so the gain would be on the network alone.
- **Bodies without a thread of their own.** A body that does not wait already runs on the last body's thread. The cost is in those that wait, 0.5 to 0.7 times a call, and they need a stack.
- **Reusing encoders and decoders.** They are a fifth of the bytes allocated. A field that was not reset could change a key.
