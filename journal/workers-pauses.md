# Why workers paused for a second

## The problem

In [the third night](where-the-nights-time-goes.md) every worker paused for each young collection, about every 7 s. The median pause was 0.92 s, a tenth were over 1.33 s, and the longest took 2.9.
That is a tenth of the workers' time, and a pause of 1.5 s has a worker's calls dealt to others. We had blamed the copying of 100,000 parked stacks.

## The cause

One worker had been given a full collection in mid-run, for a histogram. Its pauses were 0.56 to 2.5 s before that. After it they were 206, 343, 296, 326, 365 and 385 ms, with as many threads parked. Then they went back to 978, 1,144 and 825 ms.
**They went back soon after the old generation had passed its earlier peak.** Each collection promoted about 250 MB, and [a page's first use](first-minute.md) can take 3 ms a megabyte on those machines. So two thirds of a pause was the system providing pages.

## Method

One worker of 8 slots with a heap of 8 GB ran `stress --portfolios 40000 --scenarios 3 --cost 0` on six busy cores. Some lines that are not in the product held each claim back for 100 ms, and one in 128 for 6 s, to stand for a slow shard.
About 400 MB then survived each collection, as in the night. Each row is one run from cold, and the machine's load varied.

| Collector | Pauses | The longest, ms | In all, s | The worker's µs a call, without compilers |
| --- | --- | --- | --- | --- |
| Parallel, as it was | 17 | 335 | 3.4 | 10.5 |
| G1, with a goal of 100 ms | 70 | 172 | 5.9 | 18.5 |
| ZGC | 69 | Under 1 | 0.003 | 25.1 |
| Parallel, with pages touched ahead | 17 | 375 | 2.9 | 13.8 |

The concurrent collectors cost 8 and 15 µs a call more. The night has about 19 to spend beside a call's own work, so we kept the parallel one. The last row's rise is mostly the machine's: the servers, which had not changed, went from 4.0 to 5.5.

## The change

After each collection, `HeapToucher` reads the heap's layout and has the system provide the pages that the next one will write to: twice as much of the old generation and of the empty survivor space as was just copied, and all of eden.
It uses `madvise(MADV_POPULATE_WRITE)`, which changes nothing in a page, so it cannot harm the heap if the layout moves meanwhile. Before Linux 5.14 the call fails, and the worker is as it was.
Only mapped pages can be provided, so the heap starts at 4 GB and the old generation grows by as much at a time. A collection that makes it grow still meets fresh pages.

The kernel's CPU time within the last seven pauses fell from 0.19 to 0.42 s each to 0.00 to 0.03 s. Those pauses fell from 194 to 335 ms to 123 to 179 ms. This machine's fresh pages are cheaper than the night's.
In a quarter of the night, on 24 workers of the night's kind, **the median pause was 162 ms and the longest 522.** That run also had other changes, and fewer calls in flight.
Touching took 0.6 of a core on each worker from the 6th second to the 30th, and a twentieth afterwards.

## What is left

What survives was, on that worker, 213 MB of stacks, 140 MB of results that waited in their maps or in the cache, and 190 MB of rows, calls and threads. Most of it waited for the slowest shard.
The window grows with the round trip, which its own claims lengthen when a shard is the limit. A window that noticed that would cut all three, and is not built.
