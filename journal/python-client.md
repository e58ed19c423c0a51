# Large values and many calls from Python

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

One 1.6 MB matrix given to 100 calls took 17 s, where Dask took 0.23 s, and 100,000 small calls took 16 s or more. Python printed the matrix as 4 MB of JSON for every call,
and Java parsed it twice, built it, hashed it and asked the cluster for it. There was no way to start a call without waiting for it.

## Arrays and handles

The cluster already stored a large argument once if it met the same object again, and compared that with a snapshot at each use. So the job was to give it the same object.

| Choice | Why | What was rejected, without being built |
| --- | --- | --- |
| Raw bytes come before the line of JSON that refers to them. | Both ends only copy. | Base64 is a third larger, and the JSON parser would scan it. Shared memory needs files that a killed process leaves behind. |
| A binary array is a lazy list in the tree of JSON, with a quick way to Java's arrays. | Every declared type reads it as it reads the list, so both make one call. | A reader of its own would have repeated the rules for lists, codecs and `Object`. |
| A handle holds what was sent, and one object for each declared type. | Only the parameter says whether a matrix is a `double[][]`, a `Ref` or a `List`. | A handle that always is a `Ref` would make another call than its value does. |
| That object is reused only as a whole argument, and only if no other argument shares a part with it. | A record's constructor may sort its array, and a matrix must stay one object with its own row. | Reuse at any depth needs a comparison after each constructor. So an array inside a new dict is built and hashed for each call. |
| Python gives each array of 32 KB or more a handle by itself, and compares the bytes at each use. | Scripts gain with no change. 100 submissions take 10 to 14 ms, and 1 ms with an explicit handle. | The array's identity alone would miss a change. A digest saves the copy, and costs more than `memcmp`. |
| NumPy results and handles of `Ref`s must be asked for. | Released scripts expect lists and contents. | |

Two details would have split one call in two. NumPy's `0/0` is a NaN with the sign set, while JSON has only one NaN, so all become that one.
And a `BigDecimal` takes its scale from the text, so a binary double must be given Python's digits, and not Java's.

Exactness is judged by the items, and not by the dtype, since `numpy.arange` is `int64` and has always been accepted as an `int[]`. A `float64` array was silently rounded for a `float[]`, and is now refused.

## Small calls

The guess was that JSON and threads were the cost. Those were mended first: one encoder, no wait for each write, one flush for many answers, functions looked up once, and one thread that reads requests in place of a chain of futures.
They were not timed one by one. A profile then showed that 56% of the requests' CPU (1,068 of 1,905 samples) went on reading the thread's stack to look ahead, where none of the program's code can follow. A streamed call now skips that.
Python itself now spends about 25 microseconds a call.

## Futures

A future stays pending until its answer comes, because a running one cannot be cancelled. `wait` sees a cancellation only after `set_running_or_notify_cancel`, so the future calls that itself.
Calls beyond the process's window of 4,096 wait in Python, or else a cancellation would be stuck behind them in the pipe. Callbacks have a thread of their own, since one that made a call on the reader's thread would wait for ever.

20,000 futures with one handle all gave the right answer while the control leader and a worker were killed.

## Side by side

`verify/bench/notebook.py` ran alternately for both on 32 cores of an AMD EPYC, three times. Dask 2026.8.0 had 8 processes, and Knotwork its default temporary cluster with five coordinators.
Each figure for the matrix is the median of seven new matrices, and includes sending them. In the first two of Knotwork's runs the host withheld 150 and 197 s of CPU, and in Dask's 7 and 6 s. Runs were cut off at 34 s.

| Seconds | Knotwork | Dask |
| --- | --- | --- |
| The matrix, first of all | 1.26, 1.00, 0.63 | 0.25, 0.20, 0.18 |
| The matrix as an array, rounds 1 to 7 | 0.57, 0.37, 0.21 | 0.145, 0.141, 0.128, scattered |
| The same for a `Ref`, rounds 8 to 14 | 0.29, 0.24, 0.14 | 0.158, 0.162, 0.145, broadcast |
| As a handle, rounds 15 to 21 | 0.33, 0.19, 0.12 | |
| The same for a `Ref`, rounds 22 to 28 | 0.31, 0.15, 0.10 | |
| 25,000 small calls | 4.0, 3.7, 2.0 | Cut off twice, 23.8 |
| 100,000 by `map` | Cut off twice, 7.1 | Not run |
| 100,000 by `submit` | Cut off twice, 5.9 | Not run |
| 4,000 results of 2,000 doubles | 1.6, 1.2, 0.72 | Cut off twice, 4.8 |

**The matrix misses the goal of twice Dask's speed.** On three busy cores, Python had handed over the matrix and all 100 calls after 6 ms, and the first answer came after 130 to 220 ms, or after 40 to 90 with a matrix that was stored already.
Four replicated writes follow one another: the chunks, their manifest, the job and the results. Dask makes none. The nodes' code is also still being compiled, as the falling rounds show.
Sending the manifest with its chunks, or dealing a job before its content is durable, would each save one. Neither was tried, since each changes what a crash can leave behind.
