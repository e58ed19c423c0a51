# A loop in `main` waited for thousands of calls after its first had thrown

**Found by** a tester, which was a model.

**How it showed.** Plain Java ended in a second. `run` went on to make most of 3,000 later calls.

**Cause.** A pass waited at the send window for each early call, so its thread could not take the answer that it had.

**Fix.** An early call never waits. The pass ends at the call that fills the window, and another follows once there is room. Nor does a call wait for room while its thread has early calls unanswered.

**Test.** `RunningAheadTest.aLoopThrowsAlthoughItsLaterCallsFillTheWindow`.

**Cost.** Each pass can exceed the window by one call.
