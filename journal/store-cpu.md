# What the store costs

## The problem

Every result is applied on five replicas, so 0.1 us in the store is 0.5 us of a call's budget of about 9. On 32 cores the merging
threads alone took 1.2 to 5.7 us a call, in lumps, and two thirds of that in the kernel. `perf` showed four causes:

- Each key was written to the index three to five times, and every write takes new pages of cache. On this VM a page that has been free for a while
  is slow to touch: allocating them was 3 to 44% of the merging thread, from one run to the next.
- A filter's page was read before it was written. That is two faults, and the second interrupts the process's other cores.
- Applying went to the recent table twice for each key, and kept a set of its own to find duplicates within a batch. That set was a seventh of it.
- The rest of applying was waiting for memory: about 45 ns for the table, and as much for each run's filter.

All figures are CPU time from a busy 32-core VM (load average 20 to 160), and are single runs unless two are given. Runs that are compared
differ by up to a fifth for no reason, so trust only the larger gaps.

## What was kept

A loop that loads 40 million results of 9 bytes in batches of 8,000, with a budget of 256 MiB. Costs are in ns for each result.

| | Apply | Merge | Bytes written, 30 of them log |
| --- | --- | --- | --- |
| Before | 333, 264 | 199, 181 | 75 |
| Beside it: one pass over the table, merging four at a time, and cheaper filters | 257, 257 | 65, 66 | 53 |
| That again, with the machine busier | 370, 351 | 105, 84 | 53 |
| Beside it: one filter at a time, and no huge pages | 272, 248 | 101, 86 | 53 |

- **One pass over the table.** A winner is indexed as it is judged, so the table itself finds duplicates within the batch. It then
  holds positions beyond the log's end for a moment, and readers ignore those.
- **One filter at a time** (`Screen`). The batch's hashes are sorted by partition. The filters' share fell from 106 ns to 66. Sorting
  by 8 or 11 bits, or prefetching 256 at once, gained nothing that we could see.
- **Filters are cleared before they are filled**, so a page faults once, and a line's bits are gathered before they are stored.
- **A new table starts at an eighth of the size**, and moves into the old one's memory after the spill. In a cluster each store then had one full table, not
  two. Our first version grew in steps of four, and `malloc` kept them all: 1.81 bytes a key at 500 million, against 1.69.
  Now there is one step, and a table has a third of the budget in place of 3/8.

## How eagerly to merge

A run used to be merged once the newer ones reached half its size. Waiting saves writing, but each further run costs every search
a cache miss. These counts come from a model of the rule, with tables of 3.6 million keys:

| Merge when the newer runs reach | Writes of a key, and mean runs, at 40 million | At 820 million, a shard's night | Large runs there |
| --- | --- | --- | --- |
| Half its size | 3.3, 1.5 | 7.5, 2.8 | 1.6 |
| 2.5 times | 1.7, 2.7 | 4.2, 4.9 | 2.4 |
| 2.5 times if it is small, and half if large | 1.7, 2.7 | 5.4, 3.8 | 1.5 |

At 200 million, 2.5 times took 373 ns to apply and 187 to merge, and 0.9 times took 333 and 229. So waiting gains nothing once a store is large,
and there it would send more absent keys to a cold disk. We took the third rule. The price is a dearer search at the leader.

## Together

Five coordinators and one shard on 6 cores at COST 0, for 13 to 14 million calls, before the tables were resized. Costs are in us a call over all replicas.

| | Apply | Merge | The leader's searches | All |
| --- | --- | --- | --- | --- |
| Before | 2.04 | 0.80 | 0.25 | 3.09 |
| After | 1.32 | 0.50 | 0.32 | 2.14 |

The run's rate moved less than the noise. `StoreBenchmark` from 450 to 500 million, 15 minutes apart. The load average was about 140 before and 45 after,
but a nearly final build at 50 to 120 loaded 1.86 M a second, at 0.83 us.

| | Loaded a second | Apply | All threads | Absent, 100 at once | Bytes a key beyond the budget |
| --- | --- | --- | --- | --- | --- |
| Before | 1.42 M | 0.66 us | 1.08 us | 0.35 us | 1.69 |
| After | 2.03 M | 0.45 us | 0.72 us | 0.46 us | 1.69 |

About half of what is left in applying is one trip to memory for the table and one for each filter.

## Dropped

- **Huge pages**, by `mmap` and `madvise`. This time we checked that we got them. Applying took 257 and 257 ns with them, and 263 and 252
  without, and the longest apply rose from 100 ms to as much as 500. Probably the host backs them with small pages.
- **Direct I/O for the log.** With results of 16 KB, 58% of the store's time is allocating page cache, and 8% the JDK's copy of a heap buffer. But the whole store
  is then 130 us of a call's 3,300. In a small test, writing a GiB directly took 0.17 s of CPU against 0.36, and the next read from it took 133 us by the clock
  against 3. Old keys are read on the shard's one thread, so a repeated run would crawl. Large results therefore cost what they did.
- **Trusting the leader**, so that followers need not search at all. It was not built: the first value wins only because every replica checks.
