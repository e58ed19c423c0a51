# What a hub's thread spends on a call

## The problem

A hub's thread took 1.9 us for each distinct call at COST 0, and 77 us for a result of 16 KB. A profile with exact positions showed,
at COST 0, about 11% in system calls, 9% in a miss on the hub's cache, and over 10% in the first read of a pending key's fields, although
the key had been prefetched. Encoding and decoding were 8% together, so we left them alone. For 16 KB results it was all the kernel, TLS
and copies.

## Cache misses

A pending key is larger than a line of the processor's cache, and the prefetch read only its start. Now it reads the end too, and looks
in the hub's cache for the keys that are not pending. The entry also holds its value's size, which was two more misses away.

## Bytes

`LinkBenchmark vectors` echoes values of 16 KB on one core. A figure is the median of 20 rounds in four JVMs, in us of CPU there and back.
The machine's load was 40 or more on 32 cores, and rounds of one setup often differed by a third. Compare within a column.

| Setup | First sitting | Second |
| --- | --- | --- |
| Before | 50 | 53 |
| Netty's sampling for leaks off, which records stack traces | 46 | |
| Ciphertext gathered on the heap | | 46 |
| **Both** | | **37** |
| Both, and slices of exactly one record (16,367 bytes) | 36 | 37 |
| That, and reads of 64 KB in place of 256 | 34 | 37 |
| Both, those slices, and plaintext on the heap too | | 37 |
| No sampling, and those slices | 46 | |
| No sampling, and a whole frame as one slice | 43 | |

The JDK decrypts a direct buffer 512 bytes at a time through two scratch arrays, so one copy to the heap is cheaper. We expected as much
from the slices: Netty offers 17 bytes more than the JDK puts in a record, and then copies the next record to join them on. It made no
difference. The pool's chunks are freed and zeroed again often, 8% of the profile for large values, but chunks of 8 MB were no faster in
four rounds (42 to 61 us, against 43 to 48).

## Together

One coordinator with two shards and two workers of two slots, on 4 cores, with the compiler's usual thresholds. Old and new ran alternately,
three times each, at a load of 40 to 470. Figures are the median and the range, in us of CPU for each distinct call.

| | Hub before | Hub after | Shard before | Shard after |
| --- | --- | --- | --- | --- |
| COST 0 | 2.21 (2.15-2.39) | 1.79 (1.62-1.93) | 1.60 (1.56-1.66) | 1.42 (1.33-1.53) |
| COST 100 | 4.22 (4.11-4.48) | 3.43 (3.39-4.25) | 3.34 (3.24-3.66) | 2.85 (2.83-3.53) |
| Results of 16 KB, six runs | 109 (102-121) | 88 (81-96) | 77 (74-88) | 70 (66-77) |

The slots' threads, which did not change, were also 7% faster in the later runs at COST 0, so some of that row's gain is the machine's.

## Not tried

A value travels back down to the worker that computed it. Answering "yours won" instead would halve the bytes for large results. But it would
put a new rule on the one path that decides answers, for about 3% of the CPU of the `vectors` benchmark, by our estimate.
