# 7.6: the rescue of lock holders was a guess

Found by independent testers, which were models, at ca269c89 (`calls/two-locks-restart-loop`, `takeover-deadlock`, `hot-key-under-lock`, `needless-restart`), and by our own journal (C33).

**How it showed.** Callers under two locks wanted one call of 10 s that needed neither, and the worker restarted for ever. Two locks that were always taken in one order deadlocked.
A hot key behind `computeIfAbsent` ran once on each worker. An unwanted item that computed under a lock cost a worker.

**Cause.** A lock holder took its callee over after 50 ms, or after 5 s if that ran elsewhere, whenever any thread was blocked on anything. The takeover took locks in orders that the program never had.
Its rival could not be stopped under a lock, so the worker restarted.

**Fix.** The rescue is gone. A holder waits for its callee as anybody does, and only a real deadlock is acted on, in the one way that [7.7](7.7-lock-deadlocks.md) describes.
Unwanted code is now stopped under a lock too. That spoils its copy of the program, so it gets 30 s to end by itself while an open run uses that copy and none of its calls is blocked.

**Tests.** `LocksTest.aSlowCallThatManyWantUnderLocksRunsOnce` gave `executions: expected 1 but was 2` without the fix. The simulator no longer excuses a second execution when a thread is blocked.

**Cost.** A holder whose callee has begun on another thread, and needs the lock, was freed in 50 ms. It now takes a second or two, once for each function and worker, and the function then runs one call at a time there.

**Open (C33).** The other second executions in that item have nothing to do with locks, and remain. A pause of 3 s or an outage of 1.5 s cannot be told from a loss, which must be acted on within 10 s.
A chain deeper than 2,000 begins calls before their grants, or an endless one would take 50,000 round trips to fail. Neither changes an answer, and we did not try them again.
