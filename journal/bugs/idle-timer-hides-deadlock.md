# An idle thread of the program hid a deadlock

**Found by** an independent tester (a model), at 158e884c. Its script was lost, so the tests were written from its report.

**How it showed.** A deadlock that is otherwise ended hung for ever if the program had a static `Timer`.

**Cause.** A wait with no owner was not judged while any thread of the program might be at work. A timer with a task in its queue counted as one, and so did a thread that sleeps between chores.

**Fix.** Once such a wait has lasted ten seconds, a `Timer` between its tasks is idle, as a scheduled executor's thread already was. If the wait is for a read lock, a stamped lock or a static semaphore, the program's other threads then do not count at all.

**Tests.** `aSleepingThreadDoesNotHideADeadlockOnLocks` and `idleTimersDoNotHideADeadlockInACache` in `TimedLocksTest`. Without the fix none of the three programs ended.

**Cost.** If one of those threads really would have ended the wait after more than ten seconds, the call is executed again, and its function then runs one call at a time.

## Open: sleeper-hides-cache-deadlock

A deadlock through a future, a queue or a semaphore in a cache is still hidden by a thread that sleeps, works or waits for I/O (`aSleepingThreadDoesNotHideADeadlockInACache`).
Such a thread looks just like one that will complete the future, so ignoring it would stop and repeat every call that gives ten seconds of work to a thread.
We thought of ignoring the threads that initializers start, and did not build it: that is one more guess, and they can do calls' work too.
