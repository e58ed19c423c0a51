# What Knotwork threw for its own reasons left a cache half made

**Found by** a tester (a model) of the core, at 17e28782, as four finds: `trial-leaves-cache-half-made`, `trial-fallback-in-lazy-static`, `start-over-saves-fallback` and `timeout-on-thread-stays-in-cache`. They are one rest of [2.2](2.2-stop-changes-another-call.md).

**How it showed.** Each saved a wrong answer.

- A tried item put an empty table in a `@Cache`, logged a line, and was stopped there. It ran again in order and found its own empty table: [0, 0, 0, 0] for [1.5, 4, 7.5, 12]. The textbook `FutureTask` memoizer gave NaN.
- A lazy getter of a static object caught its item's stop as a `Throwable`, and stored -1.
- A loader joined a fork under `computeIfAbsent`, and turned a `RuntimeException` into NaN. The exception was the one that starts a body over.
- After a pause, a `completeOnTimeout` fallback went into a cache. The body was run again, and found it.

**Cause.** The fix of 2.2 gave up a copy of the program after a cancel, and after a fault on the body's own thread. Those were two of five ways in which Knotwork throws through a program's code. Starting over had been left out on purpose, because what the body had learned was kept in the copy.

**Fix.** All five now count, at the moment of the throw: a stop, a fault, a refusal (`Scope.refused`), a start over, and any of these on a thread that the program started. Such a thread belongs to no known attempt, so there it is enough that any attempt in the copy uses a cache, before or afterwards.
What is learned about a lambda moved out of the copy into `Lessons`, by its place in the source, so each lesson costs one reload on a worker.
`main` cannot be loaded again. There a tried item is stopped before it uses a `@Cache`. Anywhere, an item that has been stopped is stopped again before a lazy getter stores.
Its other writes to a library's cache must go ahead, or `ConcurrentHashMap` could not take back the reservation of a `computeIfAbsent`.

**Rejected.** Stopping every tried item before a cache, on workers too, is simpler and as sound. It would have made `i -> rate(i) * cached(i)` run one call at a time in every function.
Counting a listed library's lazy fields as `@Cache` is counted would have reloaded Strata whenever a lambda was stopped on a cold worker. Such a write counts only if it follows the stop.

**A mistake on the way.** A function whose thread is always refused was stopped in each spoiled copy before it could report that, and would have ended in "begun 11 times". The count of three now runs across copies.

**Test.** `HalfMadeCachesTest`. All its cases but that last one failed before the fix. The tester's cases were all in functions, and the test showed the first two in `main` too. The lazy getter's case in a function was written after the spoiling, and so never failed.

**Cost.** In `main`, a `map` whose lambda uses a `@Cache` makes its calls one at a time. In a function, so does one that has once been stopped after using one, on that worker.
