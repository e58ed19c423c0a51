# Admitting parents by what they hold

## The problem

The scheduler charged every call a flat 2,500 bytes. A program whose 3,000 parents each kept a matrix of 8 MB while they waited for shared
curves filled two workers' heaps of 1 GB, and the calls that happened to allocate last were blamed. Plain Java runs it in 64 MB.
The budget did shrink after a full collection, but by then a window of hundreds of parents had been granted, and a granted call needed only a slot.

## Options

Only the last was built. The others were rejected on paper, for the reasons given.

| Option | Why not |
| --- | --- |
| Walk a parked thread's stack and what it reaches | It costs as much as the data is large, and cannot tell what is shared. |
| Charge at the claim, by the function's past | The first window of a new function has no past, and after many thin calls that window is thousands wide. |
| Keep the claim, and delay the body | Two workers can each hold the claim that the other's parents wait for, with both memories full. |
| Unwind parked parents when the heap fills | Executions would exceed distinct calls with no fault, and the error may reach the worker's own threads first. |
| **Count allocation at each wait, check at the slot, and give the claim back** | Chosen. The check is never more than one call for each slot late. |

Allocation counts garbage, so a parent that only churns looks fat. A second bound covers that: while the old generation is nearly empty,
all parents together cannot hold more than the young one, so more may begin.

## The order matters as much as the number

Only about 30 such parents fit on a worker, and a hundred neighbours wait for the same chain of 20 curves. Taken in order they would keep one slot of
four busy, which by arithmetic is a third of the bound. So up to 512 calls a slot may be postponed, and every other choice among them is random.

## Figures

Two workers with four slots and 1 GB each, on a machine that other work held at a load near 19. The bound is the functions' CPU over 8 slots, 2.5 s.

| | Time | Of the bound | Executions |
| --- | --- | --- | --- |
| 36bc172 | fails | | |
| First run on a new cluster | 7.9 s | 32% | one for each call |
| Second and third | 3.4 s, 3.4 s | 74% | one for each call |

The first run pays for the JIT and for the kernel's first touch of the heap.

## What went wrong

The second bound was first "the old generation is under a fifth full", and a function's footprint was the last large figure seen. Both were too
crude. A function's first calls load its classes, which makes tens of megabytes of garbage, so every function could look fat for good. We took that for the reason why two tests in which
thousands of thin callers wait together hung. The footprint now halves at each thinner call, the second bound is the heap in use, and a run that is held up asks for a collection.

That was not the cause of the two hangs, though. A dump of the scheduler showed nothing postponed. A `map` had met two items that took over 250 us on a busy
machine, had stopped running them in order, and waited for the calls made so far before it tried the rest. It now stops only when a third of its items have been slow for a quarter of a second.

## Lambdas

A `map`'s lambda can hold memory too, and has no claim to give back. Its items are simply not started: the map shows the scheduler only as many as there is room for,
and a turn checks again when it reaches a slot. A map with no item under way may always start one, as a loop would. 400 lambdas of 4 MB each now run in a heap of 256 MB.
