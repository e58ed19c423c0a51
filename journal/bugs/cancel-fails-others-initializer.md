# A cancel failed the initializer that another run needed

**Found by** an independent tester (a model), at 158e884c. The fix of [7.8](7.8-leftovers-of-a-cancel.md) caused it. The tester's script was lost, so the case was written again from the report.

**How it showed.** An initializer waited for a pool's thread. One run was cancelled, and another ended in an `ExceptionInInitializerError` whose cause was "The call was cancelled".

**Cause.** `Orphans` spoils a copy of the program and stops all its threads, whoever they work for. `Body.evaluate` ran an attempt again if it returned or was stopped there, but took any other failure of circumstance for the attempt's own.

**Fix.** An attempt notes whether its copy was already spoiled when it was first disturbed. If so, its failure is in doubt, and it runs again. A want of memory keeps its own way of being tried again.

**Rejected.** Doubting every failure in a spoiled copy would repeat each call that spoils the copy by its own failure.

**Limit.** The third doubted failure of one attempt is reported, and not saved. Otherwise many calls that all fail after using a cache would keep each other reloading the program.

**Test.** `HelperThreadsTest.aCancelDoesNotFailTheInitializerThatAnotherRunNeeds`, which failed before the fix.
We also tried an initializer that waits for a latch, which the stopped thread never counts down. That gave the right answer before and after the fix, but only because the worker replaced its JVM, probably for a stalled initializer. It is not in the test, whose cluster is shared.

**Cost.** A call that really fails just after another has spoiled the copy runs up to twice more.
