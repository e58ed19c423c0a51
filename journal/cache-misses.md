# Most of a small call's cost is waiting for memory

## The problem

At COST 0 a call cost about 37 us of CPU over all nodes, and no single method stood out. A sampling profile of each thread showed what
the methods had in common:

| Thread | Where its time went |
| --- | --- |
| Worker's scheduler | 43% in Caffeine's `put`, 10% in `HashMap.get` |
| Slots | 16% in Caffeine's `get`, 12% on the shared queue, 8% in `LongAdder` |
| Hub | 29% in `HashMap.get` |
| Shard | 22% in `HashMap.get`, 28% reading back results that it had just applied |

One trip to memory costs 150-290 ns on these virtual machines. Tens of thousands of keys are in flight, they are random, and each
comes round again only after milliseconds, so every hop from one object to the next was such a trip.

## What we tried

| Step | Scheduler | Hub | Shard | Slots |
| --- | --- | --- | --- | --- |
| Before, us a call (busy machine) | 6.9 | 3.5 | 3.5 | 9.0 |
| Entries that are their own hash nodes and hold their key; our own cache; counters for each slot | 4.3 | 2.8 | 2.5 | 7.2 |
| Reading 48 messages ahead and touching their entries together | 3.6 | 2.2 | 1.9 | 7.4 |

**Our own cache in place of Caffeine.** Caffeine tracks how often each key is used, which costs several misses for each entry, and favours
keys that were popular. Here popularity moves on with every scenario. Saved values never change and a miss costs only one more request,
so `KeyCache` gives each key four places and overwrites one at random. Caffeine still holds chunks and programs, where entries are few
and large. A worker caches a function's results only once it has seen a duplicate of some call of it, so positions never enter.

**Prefetching.** Java has no prefetch instruction, but independent loads in a tight loop overlap. We expected it to remove most of the
look-ups' cost, and it removed about a fifth of each thread's time.

## What did not help

More workers with fewer slots each. We thought that the scheduler's thread, 82% busy, was the limit. On 32 quiet cores at COST 0:

| Workers x slots | 4 x 8 | 5 x 7 | 8 x 4 | 10 x 4 |
| --- | --- | --- | --- | --- |
| Calls a second, one run each | 770,000 | 850,000 | 874,000 | 850,000 |
| CPU for a call, all nodes | 30 us | 27 us | 27 us | 29 us |

The machine as a whole is the limit: 27 us at 850,000 a second is 23 of 32 virtual cores.

A young generation small enough to stay in the processor's cache. With 96 MB, and one worker on a busy machine, the threads' own time did not
move (slots 6.5 us a call against 6.2), and collection rose from 0.5 us to 5-7, since most calls in flight then outlive a collection.

After all this the profile is flat: no method of the slots takes more than 7%, nor any of the scheduler or the hub more than 5%.

## One way to keep the reads

Six classes each kept the sum of their `touch` reads in a field that nothing read, and the store tested it in a branch. All now call
`Prefetch.keep`, which is the branch. The store had compared with `Long.MIN_VALUE`, but one caller sums ints, and a compiler may then
prove the branch dead and drop the reads. The loops stay apart, since a shared one would call `touch` through a site with many receivers.

On three cores of a busy machine, taking turns, we saw no difference:

| | Fields | `Prefetch.keep` |
| --- | --- | --- |
| Stress model at COST 0, thousands of calls a second, four seeds | 210, 232, 212, 263 | 249, 247, 214, 218 |
| `RoleBenchmark`, median of nine rounds, ns a key at the hub and the shard | 337 and 444 | 342 and 430 |
