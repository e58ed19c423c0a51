# One run's delayed task filled the next run's cache

**Found by** a tester, which was a model, before any release had the bug.

**How it showed.** A function scheduled a preload of its `@Cache` with `CompletableFuture.delayedExecutor`, and returned. The next run amended the trade, and got 300 where plain Java gives 600.

**Cause.** A copy that has made no cache passes to a later run once none of its threads is at work. The task waited with the common pool, on no thread of the program. A sleeping task of that pool, a virtual thread and a `Timer` gave right answers.

**Fix.** A copy that has passed is spoiled when a thread that is no call's own uses a cache. Its calls then begin again in a new copy.

**Test.** In `CachesOfRunsTest`.
