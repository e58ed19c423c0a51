# Running calls without parking for each

## The problem

Twice the best peer at COST 10 leaves about 10 us of CPU for each distinct call, for all nodes together. The starting design runs each
`map` item on a virtual thread, which parks for its claim and again for its commit, and twice more for each curve that it misses. A
park and resume had measured 2-4 us, so parking alone could have used the whole allowance. This was arithmetic, not a measurement:
we did not build that version.

## What we chose

**A call is a record, not a thread.** Asking, claiming and committing are states of a small object that the scheduler's thread owns.
A body gets a virtual thread only once it is granted, and the thread ends without waiting for the commit. Only a caller that needs
the value parks, and only once.

**A `map` item that ends in a call has no thread at all.** The weaver sees that `p -> value(p, s)` returns a call's result directly,
and has it return the call instead (see [weaving](weaving.md)). 83% of the stress model's distinct calls are made that way.

**We schedule the virtual threads ourselves.** JDK 25 can give a virtual thread any executor, through a constructor that it does not
export. A slot is then simply a platform thread that runs one continuation after another.

| Option | For | Against |
| --- | --- | --- |
| The JDK's scheduler, with a semaphore for slots | Public API only | Every hand-over goes through a second queue. A thread blocked on a monitor keeps its slot until a watchdog notices. |
| Bare continuations | The cheapest switch | `synchronized`, `sleep` and thread-locals in users' code would break. |
| Virtual threads on our own executor | Any wait frees the slot at once, and we choose what runs next. | One reflective constructor, which ties workers to JDK 25. |

A sleep keeps its slot. Otherwise a sleeping call would look free, and one worker would take on all of them.

## What it cost us

Running the callee on another thread breaks `synchronized` recursion, which is fine in plain Java. So the weaver counts the locks that
a thread holds, and such a thread runs its callees itself.

## What went wrong

The first version woke a slot for every strand that it queued. With calls of a microsecond, slots emptied the queue and slept again
between one strand and the next. At COST 0 on 32 quiet cores, with four workers:

| | Calls a second | CPU for a call: slots | scheduler | all nodes |
| --- | --- | --- | --- | --- |
| Baseline, `dd4baa9` | 230,000-267,000 | 19-20 us | 15-16 us | 55-63 us |
| Slots woken once a turn, more patience, leaner tables | 722,000-821,000 | 6.6-7.3 us | 4.1-4.5 us | 25-29 us |

The second row holds three changes, which we measured together. See also [batching](batching.md) and [cache misses](cache-misses.md).

## The window and the budget

A worker opens requests deepest first until it has about 80 ms of work for each slot, or two round trips' worth if that is more.
Memory narrows the window by depth, because a request at depth d may be the top of a chain as long again. We considered a flat limit
with one child always allowed for each parent, as the starting design has it. On a shared grid that lets every one of a thousand parents
start a chain of a thousand, so the limit would hold nothing. A closed window therefore opens one request at a time, and only when nothing
else on the worker is moving. The million-cell grid then ran in 256 MB with 24,000 calls live.

In the simulator's `night`, with 160 workers and one seed, a window 1.5 and 2.5 times wider while there is plenty of work used 96.6% and 96.8% of
the capacity, against 95.3%. We have not taken it: a wider window holds claims longer, which we have not measured on the other shapes.
