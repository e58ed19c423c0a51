# A deadlock of waits with long time limits was not seen

**Found by** an independent tester (a model), at 158e884c. Its script was lost, so the tests were written from its report.

**How it showed.** Two calls that each tried for the other's lock with a long limit stood still for all of it. On one thread neither waits.

**Cause.** `WaitGraph` took every timed wait for one that goes on ([7.7](7.7-lock-deadlocks.md)).

**Fix.** A timed wait that has lasted ten seconds is judged like one with no limit. That covers permits, futures in caches and `Object.wait` too.
A call that already runs alone is left to its limit, as in plain Java. A draft knew only the tries, by their frames, which was more code and missed the futures.

**Tests.** `aDeadlockOfLongTriesEnds` and `aDeadlockThroughALongWaitForACacheEntryEnds` in `TimedLocksTest`. Their limits are an hour, and without the fix none of the four programs ended.

**Cost.** Timed waits now share the mistake that 7.7 records for the others. One for a permit, or for a future in a program with caches, is taken for a deadlock if only a timer will end it and that takes over ten seconds.
That costs a second execution and the function's parallelism, and no answer.
