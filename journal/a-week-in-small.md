# A week in small

## The question

Each fix for many analysts had its own test: unloading programs, stopping cancelled calls, a bounded index and a rule for keeping results. `bin/week` asks whether they hold together.
We ran it on eight machines with round trips of 3 ms: five coordinators of 2 cores, two workers of 8 cores with heaps of 2 GB, and one 8-core machine for all 60 analysts and the large runs' client.

## The first run found a leak

Every answer was right, but each worker restarted itself every six to nine minutes, saying that about 175 old programs could not be freed. Metaspace had climbed to 940 MB.

We guessed at soft references. A search of the heap from its roots showed the JDK's own table of method handle constants instead. It keeps for good any public method whose class
the system loader defined, and the patched JDK gives a program its own loader as the system loader. The analysts' library, Jackson, has such constants. The earlier trial of 540 versions had not met it.
The JDK's lookup now gets the real system loader, and `UnloadingTest` runs versions with such a constant. We stopped that run after 16 minutes, at a p99 of 541 ms.

## The second run

Commit aeca3c29 with that fix, for 30 minutes. It exited with 0, and no worker restarted.

| What | Result |
| --- | --- |
| Large runs | 34, each with the right digest and one execution for each call |
| Versions of jars | 1,214, and 64 more whose endless call was cancelled |
| Small calls | 52,261, with a median of 97 ms, **a p99 of 348 ms** and at most 870 ms |
| A new version's first call | Median 3.5 s, and p99 9.0 s |
| A worker's live heap, every 4 minutes | 123 to 186 MB, with no trend |
| A worker's metaspace | 353 to 416 MB on one. On the other it went from 345 to 444 MB, rising more often than not. |
| A coordinator's live heap and open files | 48 to 115 MB, and 234 to 277. One's resident size rose from 608 to 868 MB, and the others had no trend. |
| Saved results | 10.6 to 12.7 million from the fourth minute on |

## The p99 misses its goal of 250 ms

In a sample of 146 calls from an idle machine during the first run, the median was 109 ms, and seven took 350 to 1,100 ms. Workers' full collections took 190 to 250 ms each. They come from metaspace filling, from the census, and
from this benchmark's own readings of the heap. Each cancelled endless call also discards a worker's compiled code. The analysts' machine was overloaded, at a load of 13 to 25 on 8 cores in the first run.
We did not separate these causes. The first things to try are a larger first threshold for metaspace, and analysts spread over more machines.
