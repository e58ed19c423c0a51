# Keeping the index within a budget

## The problem

Every result kept 1.65 bytes of filter in memory, and every 128 MiB of log kept a file open. A night adds 6.8 GB and 2,600 files, so the recommended coordinator would
fail after three or four, and could not restart, since opening read every filter. `StoreBenchmark` confirmed the slope: 167 MiB at 25 million results, and 525 at 250 million.

Keys are random, so no arrangement can call a key absent without about ten bits for each saved key, somewhere. Beyond memory, each new key must ask the disk or the
page cache. What can be chosen is how many times it asks, and how.

## The form

A filter could be checked only as a whole, and a second table said which block had a hash. Now each 64-byte line has its own checksum and block number. One read thus answers
a search, damage cannot pass for absence, and the table is gone. The price is 2 bytes a key in place of 1.65. A writer also needs no memory for the filter, since lines are written in order.

## Reading or mapping

Both were built. Commit 0bc308f has the mapping. All runs load 250 million results with 64 MiB for recent ones. With a budget of 32 MiB, the filters end at 15 times that.
They are single runs of CPU time on a busy VM. Compare only within a group, since the load average was about 12 for the first and 15 to 70 for the second.

| | Apply at 50, 150 and 250 million, us | Absent key in a batch, us | Process at the end | Longest apply |
| --- | --- | --- | --- | --- |
| Before | 0.36, 0.34, 0.39 | 0.45, 0.51, 0.62 | 525 MiB | 671 ms |
| Lines, all in memory | 0.35, 0.32, 0.38 | 0.30, 0.35, 0.59 | 595 MiB | 809 ms |
| Lines, read beyond 32 MiB | 1.45, 2.04, 2.74 | 2.08, 2.50, 3.30 | 151 MiB | 37 ms |
| | | | | |
| Final, all in memory | 0.45, 0.43, 0.50 | 0.63, 0.72, 0.72 | 593 MiB | 68 ms |
| Final merging, read beyond 32 MiB | 1.10, 2.14, 2.51 | 1.59, 2.52, 2.84 | 151 MiB | 148 ms |
| Final merging, mapped beyond 32 MiB | 0.37, 0.66, 0.65 | 0.35, 0.51, 0.60 | 2,497 MiB | 429 ms |

The mapping is four times cheaper. But its pages count as the process's memory, so nobody could see whether the budget holds. (Most of those 2,497 MiB are probably dead mappings,
which the trial did not close.) An error of the disk would also end the JVM, and a thread in a page fault holds up every garbage collection. Its gain lasts only while spare
memory holds the filters, and then a larger budget gains as much. So I chose reading, and made the budget adjustable.

A read costs about 0.7 to 1 us here, for each run whose filter is on disk. Such a run is therefore merged once the newer ones reach a sixth of it, not half. That steadied the cost:
from 75 million on, apply had swung between 1.3 and 2.9 us, and now rose from 1.7 to 2.5 on a busier machine. It still grows with the logarithm of the store's size, so it is not flat.

## A cold disk

With 100 million results and the runs dropped from the page cache, a lone absent key took 210 and 408 us. `Readahead` issues a batch's reads on 32 threads once reads have been slow,
which gave 59 and 96 us. That is far from a million a second. A cluster whose filters fit in no memory stays up and right, but runs at its disks' pace.

## Pauses that grew with the store

The longest apply grew in step with the store, before this work too. I blamed the large merges, which kept a full table waiting, and made them give way to spills. That is needed, since
a week's largest merge would take many seconds, but the pause stayed, at 1.8 s. The runs with a small budget did not have it, which pointed to the real cause: faulting in the
memory for one large filter. Filters now load a megabyte at a time, between spills, and the longest apply is 68 ms.

## Not built

- Folding a filter to a few bits a key, to keep some of each in memory. At 2 bits a key it would still pass four absent keys in ten.
- Putting the function in the key's top bits, so that new code need not search old results. It would change every key, and a nightly model keeps its functions.
