# A worker deadlocked on its own bookkeeping

**Found by** a reviewer, from reading, and shown by a tester (both models). A map's lambdas each held 80 KB and waited for a child. After about 40 s the worker fell silent.

**Cause.** A strand that had held memory took itself off the count on its own virtual thread, under its monitor. If a set's bin was locked, it left its slot with that monitor, and the slot then waited for it.
A second later the search for hung calls read its stack. The JDK submits a runnable thread again after that, so the scheduler came to wait there too.

**Fix.** `Pinned` keeps a virtual thread on its carrier while it takes such a lock, and `PinnedMap` does so for a map's bins. They guard the counts of memory, the sets of parked and blocked threads, a run's record, the loaded programs, the cache of chunks and the held names.
A thread that is submitted twice is queued once.

Moving only this count to the slot was [the earlier fix](var-gave-nothing.md). It leaves the other locks as they were.

**Tests.** The first two of `StrandThreadTest`.

**Cost.** A pin and an unpin at each such lock. It has not been timed.

**The rule.** A search of the call graph from the scheduler was tried, and reached most of the product, since it cannot tell which lambdas run on other threads.
So `SharedLocksTest` bans unpinned locks in the worker's four inner packages, and in the classes elsewhere that are known to be shared. Eighteen more classes needed pinning, though no hang had been seen at them.
A lock that the scheduler comes to reach in some other class would escape it, and be met by [the watchdog](../stuck-nodes.md).
