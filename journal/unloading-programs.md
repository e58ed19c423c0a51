# Unloading old versions

**Problem.** A worker kept up to 128 programs, softly. One thread that a library had started kept its version for good,
and twelve versions with 120 MB of static tables each filled a heap of 1 GB.

**When to unload.** Watching the old generation was rejected on paper: its size includes garbage until a full collection,
so it would evict warm programs half the time. Each program is weighed instead, by a walk from its static fields when its
last run closes. Idle programs may take a sixth of the heap.

**How to end a thread.** An interrupt is not enough, since a pool's thread waits again and a timer ignores it. Finding each
thread's executor by reflection would cover only the kinds that we know. But an idle thread is always in a wait, and each
wait either parks or throws `InterruptedException`. The patched JDK throws an `Error` at those two places in a thread that
is to end, and refuses it a replacement. That costs every park one read of a flag. A thread that catches `Throwable` or waits in
native code survives, and the worker replaces itself when such remains exceed the budget. That last step has no test.

**The danger** is a call that runs on in a program whose pools have died, catches the failure, and saves a fallback. So a
run claims a program before its code runs, and what a cancelled run returns from an unloaded one is discarded.

**Measured** with `bench/Versions`, on two workers with 2 GB heaps and 4 slots, at a load of 20 to 50 on 32 cores. Each version
uses Jackson, Guava and Commons Math, and starts a timer.

| Work | Result |
| --- | --- |
| 60 new versions at once, twice | All right, in 17 s on cold workers and then 7.5 s |
| 540 more, three at a time | All right. The median for each 60 stayed between 0.45 and 0.58 s. |
| Metaspace meanwhile | 520 to 870 MB, falling back at each full collection, and 380 MB after a last one |
| Old generation, garbage included | 120 to 260 MB |

A version takes about 4 MB of metaspace. The limit was 100 idle programs in that run, and is now 64.

**What the run found.** Its timers outlived their programs until a collection. They had been started while the worker
compared a client's static fields with its own, before it had set the thread's context loader, so they were not known
to be the program's. The same initializers would have missed the program's services. They now run with the right loader,
and over 180 more versions the worker stayed at about 130 threads. Each version's jar stays open until a full collection.
