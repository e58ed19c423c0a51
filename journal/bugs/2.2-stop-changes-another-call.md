# 2.2: stopping one call changed what another computed

Found by independent testers, which were models, at ca269c89 (`calls/cancel-fails-other-run`, `calls/takeover-interrupts-parent`).

**How it showed.** A cancel inside a class initializer gave another run 52 for 200. Through a `@Cache` of futures it gave -1 for 43. With no cancel at all, a callee that was taken over left its caller's interrupt flag set, and the caller gave 60 for 72.

**Cause.** Calls share threads, classes and caches, but only the stopped call was tainted.

**Fix.** There is no interrupt any more ([2.1](2.1-cancel-saves-partial.md)), so no flag is left. An initializer is never stopped: it runs to its end, or to the end of the JVM.
Caches cannot be repaired, since nothing says what is in them or who has read it. So an attempt notes that it has used one, and if it is then stopped or meets a failure of circumstance, its copy of the program is *spoiled*.
`Body.evaluate` takes no outcome from a spoiled copy, and runs each wanted attempt again in a fresh class loader.
Attempts that had to move go to a copy of the next *tier*, apart from new calls, so that a stream of cancels cannot keep them from ending. After ten tiers a call fails with an explicit error.

**A mistake found in review.** The first version also spoiled the copy when a body started over to run a lambda with more care. What the body had learnt is kept in that copy, so it would have started over in each of the ten.

**Tests.** `DisturbanceTest` (the initializer, the fallback in a cache, two kinds of future, and the takeover), and `bin/faults cancels`.

**Cost.** A cancel in a program that uses caches reloads it on that worker, with cold caches, and begins its other running calls again. Their finished children stay saved.

**Limit.** A library's own cache counts only where the write barrier reports the write to `CacheWrites`.
