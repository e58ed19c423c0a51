# A stopped item left its fallback in a library's cache, or in a `ClassValue`

**Found by** a tester (a model) who was set on the fix of [half-made caches](half-made-caches.md), as `main-item-caches-fallback`, `main-item-caches-refusal` and `class-value-keeps-fallback`.
Commit ca269c89 is right, since it did not stop an item at a log line. The fix of [3.1](3.1-effects-on-trial.md) caused all three.

**How it showed.** A loader logged inside Vavr's `Try`. Its item was stopped at the log line, `Try` made that a fallback, and the cache kept it: [0, 0, 0] for [3, 6, 9]. Commons Lang's `Memoizer` kept the stop itself, and threw it at the program.

**Cause.** A worker gives up its copy of the program when a stopped item writes to a library's cache, and `main` cannot. A `ClassValue` keeps its values where the barrier sees no write, so there a worker did not either.

**Fix.** An item that has been stopped is stopped again before its first write to any cache. An item is also stopped before one of the program's own `ClassValue`s computes a value.

**The harder case.** An item that wrote to a cache before its stop must be let write afterwards, because it may hold a reservation in a `ConcurrentHashMap` or have published a future. In `main` it can then store a fallback.

**Rejected.** Stopping an item in `main` before every write to a library's cache is sound. Strata fills its caches as it resolves trades, so such a `map` would have run one call at a time.
An error for any such write after a stop would have refused every library that gives a buffer back in a `finally`.

**Its fix.** The run ends with an error that names the cache and the remedy (`Fallback`). That needs a write by a library's method that was under way where the stop was last seen, and an item that did not then end in that stop.
So neither cleaning up in a `finally`, nor filling another cache after the stop was caught, ends a run. An exception would not do, since `main` could catch it and read the cache.
`StoppedLoadersIT` printed `[0.0, 0.0]` without this. It costs a walk of the stack at such a stop, and at each later write to a cache. A library that only cleans up around a callback which swallows an `Error` is blamed needlessly.

**A cache of futures** could keep the stop itself, and throw it at later items. The first item then ends in its stop, which looks like cleaning up.
So each value that a stopped item stores is searched for the stop, and the run ends with the same error if it is there. `noCachedFutureKeepsTheStop` now accepts that error, as its sibling does.
A hook where each listed cache misses would give the answer in place of the error, but needs code for every library.

**Tests.** `StoppedLoadersIT` and `HalfMadeCachesTest.aLambdaThatWouldCatchItsStopFillsNoClassValue`, which failed before.

**Cost.** A miss in a program's own `ClassValue` uses up one of a `map`'s three trials.
