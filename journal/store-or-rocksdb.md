# Our own log and index, or RocksDB

## The problem

Every result is saved on five coordinators, and each must first find that the key is new. The whole system has about
8 us of CPU for a call, so each microsecond in the store costs five of those eight. An early experiment put RocksDB at
10 us for a put-if-absent, but left it as a candidate for old keys, since a night's index does not fit in memory and
spilling it is the hard part to write.

## The options

1. **Ours**: a log, a table for recent keys, and sorted runs behind Bloom filters for old ones.
2. **RocksDB for all keys** (11.8.1): `multiGet` and then a `WriteBatch`, with no write-ahead log, no compression,
   universal compaction, 13-bit filters, a filter on the memtable, and a flush at each checkpoint.
3. **RocksDB for old keys only**: recent keys wait in a `HashMap`, and are ingested as one sorted file at each checkpoint.

Both RocksDB sides are in the commit "Try RocksDB as the result store" (d84aa3d), as `RocksBenchmark`, with
`-Dingest=true` for the third.

## The measurements

20 million results (five in six of 9 B, the rest 260 B), a budget of 128 MiB, batches of 2,000. One run of each, started
together on a 32-core VM that other work overloaded (load average 35 to 65), with all files in the page cache. Costs
are CPU time for each result, as the median of ten stages.

| | Ours | RocksDB for all | RocksDB for old |
| --- | --- | --- | --- |
| Apply, on its own thread | 0.41 us | 5.2 us | 1.1 us, before ingesting |
| Saving, on all threads | 0.75 us | 6.7 us | 3.7 us |
| Absent key | 0.35 us | 2.3 us | 2.2 us |
| Absent key, 100 at once | 0.19 us | 0.92 us | 1.3 us |
| Recent key | 0.67 us | 5.0 us | 11 us |
| Old key | 6.0 us | 9.0 us | 9.4 us |
| Results a second, by the clock | 1.4 M | 0.16 M | 0.28 M |
| Growth of the process | 189 MiB | 176 MiB | 150 MiB, and the map on the heap |
| Disk | 1,739 MiB | 1,567 MiB | 1,495 MiB |
| Restart | 289 ms | 46 ms | 21 ms |

Two things here are unfair to RocksDB. Each stage ends with a checkpoint, so its recent keys were read from files and
not from the memtable or the map. And the third option's map and sort are plain Java, which could be made much cheaper.

## The choice

Ours, for recent and old keys alike. Neither unfairness touches the figure that decides: every new result must be found
absent among the old keys, on all five replicas. That alone costs RocksDB about 1 us even in batches, so 5 of the 8 us,
which is more than all of our saving costs. Reading an old key is about as dear either way, since both make system calls.

We give up a tenth more disk and a well-tried engine, and own about 2,600 lines. In return there is no native library,
a checkpoint is a list of file prefixes, and forgetting by age is a cut of the log.
