# Calls that need much memory

## The problem

[Held memory](held-memory.md) counts what a parent keeps while it waits. A call that never waits was not counted at all. Twelve calls of 900 MB, on two workers with three slots and 2 GB, took 23 executions, a restart and twice a serial run's time.
Each that ran out of memory went to the one child process that runs calls alone, and the slot took another like it. With 80 such calls on 32 cores, the workers' collectors took 197 s of CPU in 30 s and their slots 7 s, and the run had not ended.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Admit by what a function allocates | A calibration makes gigabytes of garbage, and keeps nothing. It would run one at a time. |
| Start each new function's calls one by one | Every program would pay, to help a few. |
| Stop all but one call when the heap is nearly full | Calls that would have fitted are lost. A call in one large allocation or a sort cannot be stopped, and one that does not stop restarts its worker. |
| Lower the number of such calls by one at each failure | With eight slots and room for one, that is seven failures. |
| Let a call wait for room on its thread | It keeps its claim, so idle workers cannot take it, and it fills the window. |
| **Do nothing until the heap has been full, then measure one call, and book that much for each** | Programs that fit pay one read of a field for each call. |

## The design

`slot/WorkingMemory` has the bookings, and `slot/Need` each function's figure.

1. A call runs out of memory, or a full collection leaves the old generation full. If two or more bodies on the slots have each allocated a 32nd of the heap, their functions become suspects.
2. A call that has failed beside such others is tried again in the worker. One that was alone goes to the child process as before, so only that can blame a call.
3. A suspect's next call runs with no other suspect beside it, after a full collection. If the heap grows by three quarters of what it allocates, it keeps all. Otherwise it keeps what outlasted collections. One that keeps little is acquitted.
4. Later calls book that much. One that finds no room gives its claim back, and can be stolen. The figure follows what calls allocate, and fades by an eighth. If the heap fills again, it is measured again and gets half as much more.

A body that waits for a call keeps only what it has allocated, and books again when it goes on. Otherwise a recursion's thin parents would shut out its leaves.

**A due call cannot simply be exempt.** A worker forces the due call within 100 ms of holding anything back, so nearly every call of a plain loop would have begun regardless. It waits on its thread instead, ahead of all others.
The calls that it waits for may be early ones that never end, so after 30 s, or four times the longest such call, it begins anyway. If it then fails it goes to the child.

## Figures

All are single runs of `bench/kinds/Paths`, whose calls keep 900 MB.

| Cluster | Calls | 5022a272 | After |
| --- | --- | --- | --- |
| Two workers of three slots and 2 GB, on four busy cores: the first run | 12 | Not run | 20 executions, no restart, 23 s |
| The same workers' second run | 12 | Not run | 12 executions, 11.7 s |
| A default local cluster on 32 cores | 80 | Stopped at 30 s | 99 executions, 23 s |

## What stands in the way

The bound on 32 cores is about 4 s, so that run reached under a fifth of it.

- **The first wave.** Every slot begins one call before anything is known, and the JVM collects several times before it gives up. That and the measuring call took the first 8 s or so.
- **The collector.** It took 165 s of CPU and the slots 93 s. What a call keeps is copied into the old generation, and only a full collection frees it. Each of five workers on one machine also sizes its collector for all the cores.
- A worker learns by itself, and a program with a `@Cache` field learns again in each run.
- A function that only makes garbage, and is on a slot when others fill the heap, is held back until those have ended and it has been measured.
- An `OutOfMemoryError` can still reach the worker's own threads in the first wave, and restart it.

## A second reader on `HungryCallsTest`

Its first run became up to five, and that was recorded as looser. A model that had written neither version read both, and found it **as strict**.

The loop goes on only while a run executes each call once, which means that the heap did not overflow and the worker had no failure to learn from. It ends at the first run that repeats a call.
So the worker still gets one failure to learn from, and the same two runs must then repeat nothing. The old test could spend its one run without any overlap, and then failed a sound worker.

Both versions pass without showing anything if no run's calls ever overlap. To force that, the calls would have to meet through a listed class, and such a program learns afresh in each run. So the test stays as it is.
