# Keeping the servers' rate flat

## The problem

A quarter of a night at COST 10 began at 7.6 million results a second, and fell to 5.1 when all the shards merged their indexes at once. It never came back, and one coordinator at a time
then spent half a core on garbage. A store whose filters outgrew their budget also took several times as long to apply a result. Nobody had reproduced the first of these on one machine.

## A benchmark for the servers alone

Under the stress model the workers take two thirds of the CPU, so on one machine no server is ever full. `bin/flood` has workers that compute nothing, three hubs and one shard.
Its last round pins the threads that apply entries to one core beside a busy loop, which stands for a machine that is merging.

These are three alternating runs on an idle machine of 32 cores, of 8 s a round. Old is commit 00050311, and new has every change below but the rarer timing of searches. CPU is in ns for a result.

| | Old | New |
| --- | --- | --- |
| Warm, thousands of results a second | 809, 1,027, 909 | 1,113, 1,159, 1,108 |
| Warm, the shard's leader | 1,097, 892, 1,010 | 817, 789, 827 |
| Warm, three holders applying | 1,443, 859, 879 | 812, 782, 803 |
| Warm, the hub | 1,089, 873, 959 | 903, 882, 912 |
| Warm, all threads of the servers | 6,649, 4,083, 4,478 | 4,100, 3,895, 4,017 |
| Overloaded, thousands of results a second | 474, 380, 418 | 630, 648, 642 |
| Overloaded, the shard's leader | 1,969, 2,477, 2,259 | 1,113, 1,073, 1,136 |
| Overloaded, the hub | 1,884, 2,089, 2,014 | 1,063, 988, 1,045 |
| Overloaded, the collector | 620, 233, 209 | 289, 198, 68 |

The first old run was slow in the kernel, probably on memory that the machine had never touched. The changes were not timed one by one here. Only the first below acts on the overloaded rows alone.

Our first try at an overload was one hub on four cores with a window of 600,000 claims. It showed nothing, since the hub filled first and the shard never fell behind.

## An overloaded shard got slower

With 16 MB waiting for its disk, a shard stops granting. It used to answer every further claim with `Wait`. That made the claim an object at the shard and at its hub for the rest of its life, which
more than doubled the cost of both threads. It also freed the claim's place in its worker's window, so the worker sent more. The shard that was behind thus got more work at a higher price.

Now it answers 256 keys with `Wait`, which keeps a small run moving, and the rest not at all. Those stay in the flat table, with their order in one array, and are granted when the disk has caught up.
A worker's window was already a credit on unanswered claims, so no message was added. Anything else that happens to such a key turns it into the old kind, `Wait` included. The same holds during a new leader's first second.

Explicit credits for each hub and shard were the other design. They would only have moved the queue from the shard's flat table to the hub's, and were not built.

The collector's share fell less than we expected. The objects cost most in the threads that made and chased them.

## Merges were in step three times over

Keys spread evenly, so every shard and every holder filled its table at the same moment. Within a store, the 16 partitions then came due together.

- Each store's table is smaller by its own part of a quarter (`StoreMemory`), so spills drift apart.
- Each partition scales the rule for merging by its own factor, from 0.7 to 1.4.
- A merge rests three times as long as it works, unless some partition has eight runs (`MergePace`). Its gain was not measured. It is meant for disks that are slower than ours.

A model of the rule, over 75 spills of 3 million keys, which is five nights for one of 90 shards:

| | Most written after one spill, in tables | Writes of a key | Runs that a search meets, after the first night |
| --- | --- | --- | --- |
| One rule | 73 | 4.8 | 1.0 to 6.0 |
| A factor for each partition | 11 | 4.2 | 2.8 to 4.5 |

## Filters beyond the budget

[index-budget](index-budget.md) chose to read them with system calls, and rejected a mapping for three reasons. Each now has an answer, so they are mapped, within a third budget of half the machine's memory.

| Objection | Answer |
| --- | --- |
| Nobody can see whether the budget holds. | `RssAnon` shows it. The mapped pages are the page cache that the reads used too. |
| A thread in a page fault holds up collections. | One search in 1,024 still reads and is timed. While those are slow, the mapping is not used. |
| An error of the disk ends the JVM. | Each line is checked from the very words that are searched, and a bad one is read again with a system call. The store turns the JVM's `InternalError` into an `IOException`. With the files cut short under the mapping, all of 2,000 searches ended so. A real error of a disk was not tried. |

`StoreBenchmark` with 24 MiB for recent results, one run of each, side by side on a busy machine. Each cell is the ns to apply a result, and the process's growth in MiB.

| Million results | 700 MiB for filters | 3 MiB, the rest read | 3 MiB, the rest mapped |
| --- | --- | --- | --- |
| 4 | 288, 37 | 808, 35 | 265, 33 |
| 10 | 353, 51 | 1,310, 38 | 338, 34 |
| 12 | 394, 55 | 1,544 | 402, 34 |
| 20 | 366, 71 | Not reached in 70 s | 375, 34 |

`BudgetTest` still opens its store with no mapping, and `MappedFilterTest` checks the two budgets together.

## Five nights on one store

All of these are single runs on four cores of a busy machine, with three coordinators, one shard and 3 MiB for filters. Each has a warm-up on the same store first.

| Night | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| The stress model at COST 0, about 5 million results a night, in us of wall time for each | 7.03 | 6.72 | 7.17 | 6.74 | 7.19 |
| The largest `RssAnon` of a coordinator then, in MB, with a heap of at most 900 | 469 | 656 | 610 | 704 | 674 |
| A flood of 14 s a night on the old code, in thousands a second | 389 | 313 | 322 | 345 | 311 |
| The same on the new code, timing one search in 128 | 738 | 687 | 676 | 632 | 560 |
| That, with no rests in merges | 645 | 607 | 664 | 624 | 587 |
| With rests, and timing one search in 1,024 | 709 | 724 | 709 | 570 | 604 |
| The largest `RssAnon` in that run, with a heap of 700 MB | 445 | 462 | 467 | 468 | 478 |

With real workers the fifth night is 2% slower than the first, and every digest was right. **With the servers alone on the cores it is 9 to 24% slower,** though nearly twice as quick as before.
Those floods fill a table a hundred times, and both the runs that a search meets and the writes of a key grow with the logarithm of that. Merging went from about 500 to 950 ns for three holders, and applying from 950 to 1,250.

- We suspected the rests of letting runs pile up. Without them there were about as many, and the fifth night was no quicker.
- Timing fewer searches took reads from 24% of applying to 18%. The rest are keys that pass a filter by chance.
- Choosing a merge's next entry without a branch gained nothing: 318 samples against 309. It is in the commit "Choose a merge's next entry without a branch".

## Huge pages, on the third try

[coordinator-cost](coordinator-cost.md) and [store-cpu](store-cpu.md) both found no gain, and neither did we in `StoreBenchmark`: 138 to 204 ns with them, and 139 to 216 without. But in a cluster on four shared cores, half of
applying was one read of the table, at 320 ns, though 64 of those overlap. A tight loop keeps the page tables in the processor's cache, and a server does not.
With huge pages from `malloc`, one flood on those cores took 624 ns for three holders against 985. That is one run of each, and later runs without them gave 586 and 663, so it may be noise.
The tables now ask for huge pages themselves (`HugePages`), which also returns their memory to the system when they are closed. On the idle machine the row for applying above fell by about 8%, with the other changes.

## What grew with the fleet

- A new leader of one shard made a hub turn the claims of all shards into objects. Now it does so for that shard's alone.
- A hub looked at every shard three times in each turn. While all are well it now does so once in 20 us for each shard. Neither change was timed.
- A cluster may have 128 stripes. The most that we started is 24, of one machine each, on which a small stress run was right.
- Without `--shards`, a coordinator takes the number from its folder or its peers, and a new cluster leads one shard for every four cores (`ShardCount`). A fixed default of ten was simpler, but a released cluster
  could then no longer replace a disk without the flag.

## Not done

- **Every hub still has a link to every member of every shard,** and every coordinator's machine has a hub. With 16 stripes of 10 shards and 64 separate hubs, that is 2,200 links at each machine, and by arithmetic a fifth of a core
  in heartbeats. One socket for each pair of machines would end it, but it changes how every silence is judged.
- **Naming grants and wins by position.** A hub still sends 125 bytes for a result of 51, besides the values that it fetches, against a floor of 81. At 23 million results on 64 hubs that is 16 MB a second too much for each.
- **Holders that trust the leader's search.** An entry could say up to which position its keys are known to be absent. That would spare the holders their filters, which are over 40% of applying, but needs a new format of entries.
- The leader's thread is now what fills, at about 1.25 million results a second. Its profile is flat: the filters, the table of recent keys and three visits to the table of claims are all trips to memory.
