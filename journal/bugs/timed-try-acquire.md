# A timed `tryAcquire` ran out because another call held the permit

**Found by** an independent tester (a model), at 158e884c. Its script was lost, so the test was written from its report.

**How it showed.** `tryAcquire(time, unit)` on a static semaphore ran out where plain Java always gets the permit, so the program did not get plain Java's answer.

**Cause.** The fix of [2.4](2.4-fallback-saved.md) made tries wait, but left out the timed ones of `Semaphore` and of `StampedLock`.

**Fix.** All four now go through `BusyLocks`. After its own limit such a try waits as `tryLock` does, and if that is in vain its function begins again alone.
A try of a body's own semaphore, or on a thread that it started, stays the program's own call, since that is how a wait that runs out is seen as a passing fault.

**Wrong guess.** We first asked of a `StampedLock` too whether it has the mark of a shared object. Locks are never marked, so two rows of the test still failed.

**Test.** `TimedLocksTest.aTimedTryGetsWhatOnlyAnotherCallHolds`. Without the fix, all four rows end with "met a wait that timed out".

**Cost.** A timed try for a shared permit that never comes takes up to 40 seconds longer to give its error. In a function that has used a cache, every semaphore counts as shared.
