# 7.7: locks deadlocked where one thread would never wait

Found by independent testers, which were models, at ca269c89 (`calls/jdk-lock-callee`, `calls/lock-order`, `programs/synchronized-for-each`, `lock-order-in-map`, `semaphore-deadlock`), and by our own journal (G30, G31, G35).

**How it showed.** Runs never ended that took two locks in either order, held a permit over a call that needed one, or made a call inside a synchronized list's `forEach`.

**Cause.** Calls run side by side, and nothing looked for deadlocks but those of initializers. The monitors that the JDK takes were not counted at all.

## The fix on a worker

*Finding it.* Twice a second, for threads that have been blocked since the look before, `WaitGraph` asks the JVM what each waits for and who holds that. The management beans leave virtual threads out, so it uses the snapshot behind thread dumps,
and keeps the thread off its slot meanwhile. A monitor or a lock leads to its owner. A permit, a read lock or a future has no owner, so it leads to every thread in that copy of the program, any of which could end the wait.
What is not known counts as going on. If the search ends only at calls, the worker tells the control leader, which has the waits of calls for calls already. `LockCycles` confirms a report only if each of those calls needs a blocked one.
So a holder that waits for a slow call is never disturbed.

*Ending it.* A thread cannot be made to give up a monitor. So the threads are left behind, their copy of the program is spoiled, and their attempts begin again `Alone`: in a copy that lets in one thread at a time.
That thread runs all its lambdas and callees itself, and takes over those that others have, so it waits for nobody and its locks are plain Java's. The functions stay in that mode, so deadlocks are finite.

## The fix in `main`

`main` cannot be run again, so there the deadlock is prevented. A lambda that is tried early stops before it takes a monitor in the program's own code, as it already did for a `Lock`. A `map` asks the JVM whether its thread holds any monitor, and if so runs in order.

## What we did not build

| Idea | Why not |
| --- | --- |
| The holder takes over only the callee that is really blocked | It cannot undo two monitors taken in either order, or permits, so a second mechanism would be needed. |
| Count the JDK's monitors, or walk the stack at each call | Every program would pay, for what few do. The graph sees those monitors for nothing. |
| After a deadlock, one lock for the whole copy, released while a thread waits with no lock in hand | It needs to know all that a thread holds, and a future in a cache is a lock that nobody sees. |
| Take a wait with no owner to lead to every holder, and look for any cycle | A parent that waits for a blocked child is a cycle then, and a hot key behind a cache of futures would run twice. |

**A tester's find.** Two calls that each looped on `tryLock` for the other's lock never ended, since a timed wait counts as going on. A try that has waited in vain now marks its function to run alone, and spoils the copy.
At first the body went on with its passing fault, and the stop that followed was taken for a failure of its own, so the caller got "The call was cancelled". It now stops at the try, and a stop after any passing fault no longer counts as such a failure.

**Tests.** `LocksTest`: its first nine programs ran into the limit of 45 s without the fix. `tries` came later, from the tester's program, which is the one that was seen to hang. `LockCycleScenarioTest` has the leader's rule.

Ten more programs ended rightly on two or three workers, with random graphs of calls under five monitors, permits, read and stamped locks, a cache of futures and a true cycle. A hot key of 15 s behind that cache ran once.

**Cost.** A function that has deadlocked runs one call at a time on that worker, with all beneath it, until the program is unloaded. Its callees can run once on each worker. Each deadlock reloads the program there, and begins its other running calls again.
Threads that are left behind keep their copy in memory, and a worker with too many such copies restarts. A thread that waits is now kept in a set. In `main`, each `map` reads its stack once, and a lambda that uses `synchronized` runs in order.

## Open

- Two monitors that the whole JVM shares, such as interned strings, stay held by the threads that were left behind. The worker then restarts as after a crash, and forgets which functions must run alone.
  So it can happen again and again: 16 calls on two workers gave the right sum after 52 s and ten or more restarts. The next JVM should be told those functions, in the memory that it shares with its supervisor. `KnownLockBugsTest` shows this and the next.
- A deadlock among the threads that functions start, or the common pool's, is not seen. Nor is one among the lambdas of `main` on a library's or the JDK's monitors alone.
- A wait with no owner is judged only once nothing else of that program runs on the worker, and the common pool is idle.
- A tester found that a call which plain Java never reaches, and which never ends, can hold a lock or the turn to run alone against the call that Java would make next (`KnownLockBugsTest`). The holder is running, so it is no deadlock.
  The blocked call would need a copy of its own once `DueWork` finds that it is due and its holder is not. We did not build that. A holder that is slow looks the same, so any program with a long call under a lock would come to run in two copies, and the lock may guard something outside the JVM.
- A wait for a permit that only a timer will release is taken for a deadlock. That costs a second execution and the function's parallelism, and no answer.
- G30 and G35 are as they were: a thread in an initializer cannot leave its slot, so only a restart ends such a deadlock, and one through a future is not seen. G31 left no dump, and we did not try again to reproduce it.
