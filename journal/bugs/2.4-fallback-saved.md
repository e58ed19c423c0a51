# 2.4: a fallback after a passing fault was saved

Found by independent testers, which were models, at ca269c89 (`reports/timed-wait`, `calls/try-lock`, `programs/try-lock-fails`), and by our own journal (G13).

**How it showed.** A function whose worker was paused gave 4 paths for 20, since it ignored what a timed wait returned. Three of four calls found a static lock busy and gave -1. A caught `IOException` saved its fallback.

**Cause.** A fault was known only as an exception that left the body.

**Fix.** Faults are now seen where they happen. Every handler in a program reports what it caught, as do the JDK's classes that swallow an I/O error, and the JDK's timed waits report running out.
`PassingFaults` picks out errors that came from the machine, by the frame that raised them, and timeouts. The attempt is then tainted, and `Body.evaluate` runs it again. The third fault in a row is an explicit error.
A lock is different, because plain Java would have found it free: the authors' `tryLock` and `tryAcquire` wait for it (`BusyLocks`), and only one that stays taken is a fault.

**Test.** `DisturbanceTest` has three kinds of try, eight faults that always come, one that comes once, and two that only look like faults. Without the fixes of 2.1, 2.2 and 2.4, 16 of its 20 tests fail.

**Cost.** A function that relies on catching a missing file, or on a timeout such as a polling loop's, now gets an error. A try at a lock that is held for good takes 30 seconds to fail. Each caught exception costs a walk of its causes.

**Later.** A library's `tryLock` and `tryAcquire` now wait as the authors' do, except in loggers and in listed caches, which try a lock only to share out chores. `Object.wait` is timed, and one that lasts its whole limit is a fault,
so a loop that polls with it now gets the error too. Before that, `BusyLibraryTest` printed `[-1, 100, -1]`, and saved the result of a wait that had run out.

**Limits.** Faults in loggers and in a library's initializers and own threads are let through, because libraries meet those as a matter of course. A deadline that code works out from `nanoTime` is a stopwatch, which has no one value on a single machine either, so its first answer stands.
