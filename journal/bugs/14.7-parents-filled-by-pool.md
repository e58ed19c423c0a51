# Waiting parents filled the heap with data that other threads had made

**Found by** an independent tester (a model). **Two forms are open.**

**How it showed.** 600 parents each got 4 MB from `supplyAsync` and waited for one slow call. The worker ran out of memory in 2 runs of 2.

**Cause.** A waiting strand was taken to hold no more than its own thread had allocated.

**First attempt.** A strand that hands work over was charged for all that the JVM allocated until its next wait for a call. On four overloaded cores the case also passed once without that, so it was left out for want of evidence.

**Fix.** The same, less what the slots allocate, which would charge it for its neighbours. It is an upper bound, and admission falls back on the real heap when such bounds are spent. Counting by helper thread would be exact, but a future completes before its thread could report.

**Test.** `GrowingParentsTest.parentsWhoseDataAnotherThreadHasMadeAreHeldBack`.

**Open.** Each has a test there that is expected to fail.

- The same program on 32 slots still fills 256 MB. That was the first form of the test, and it failed with the fix. By reading, a new run's window of five calls for each slot begins before any has waited for a call.
- A thread makes the data while its parent already waits. All parents have begun by then, so no rule of admission can help.

**Cost.** Two readings of the JVM's counters for each wait that follows the use of a thread. Such parents may begin later when over a third of the heap is in use.

**Evidence.** The tester's case and the test each failed once without the fix and passed once with it. A form with the `map` in `main`, on two slots, passed either way and was dropped.
