# 2.1: a cancel saved a partial answer

Found by independent testers, which were models, at ca269c89 (`calls/cancel-saves-partial`).

**How it showed.** A body that gives 200 handled `InterruptedException` in the usual way. After Ctrl-C, every later call got 22.

**Cause.** `UnwantedCalls` interrupted an unwanted body to end its sleep. The program could see the interrupt and carry on, nothing tainted it, and its outcome was committed.

**Fix.** Knotwork interrupts no call now. It unparks the thread, and the patched JDK asks before each park whether the call is to stop. If so it throws `Stopped`, which taints the attempt whether or not it is caught.
`Body.evaluate` is the one place that lets an outcome out, and it lets none out of an attempt that was told to stop. Discarding alone would have left the interrupt flag and half-made classes behind: see [2.2](2.2-stop-changes-another-call.md).

**Tests.** `DisturbanceTest.aCancelLeavesNothingForALaterRun`, and `bin/faults cancels`, which `FaultsTest` runs. Without the fixes, four rounds of seed 1 gave 38 violations among 191 answers.

**Cost.** A body that is stopped just before its end is computed again. Each park of a virtual thread on a worker makes one check.
