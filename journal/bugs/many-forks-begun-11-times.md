# A function with many forks "was begun 11 times", with no fault

**Found by** an independent tester (a model), at 158e884c. The fix of [half-made caches](half-made-caches.md) caused it. The tester's script was lost, so the case was written again from the report, and may differ.

**How it showed.** A function read a `@Cache`, and then made forks in 14 places, each of which added to a list. Plain Java gave 182, and the cluster gave the error.

**Cause.** Each place starts the body over once, which teaches the worker to run that lambda in order. After a use of a cache that spoils the copy of the program, and an attempt could leave only ten.

**Fix.** A copy does not count if the program's `Lessons` have grown since it was loaded. A program has only so many to learn, so the attempt still ends. That also covers the calls that merely run beside such a function.

**Test.** `HalfMadeCachesTest.aBodyThatUsesACacheMayStartOverForEachOfItsForks`, which ended in the error before.

**Cost.** None is added. Each such place still costs one reload on each worker.
