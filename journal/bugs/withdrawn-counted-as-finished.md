# `runs` counted withdrawn calls as finished

**Found by** an independent tester (a model), as part of [another bug](detach-drops-loop-calls.md).

**How it showed.** After Ctrl-C under `--detach`, `runs` showed 40 of 40 calls as finished. One had run, and 39 early calls had been withdrawn.

**Cause.** The leader withdraws a call by answering it, and it counted every answered call.

**Fix.** A job notes which of its calls were withdrawn before they had an answer, and those leave both counts. So the two still agree when nothing is left to do, which a third count would have broken.
The note is recorded beside the job's answers, and the run's total falls only when the job ends. A client repeats its withdrawals to each new leader, so a plain counter would have taken them off twice.

**Test.** `RunStateScenarioTest.aWithdrawnCallIsNotCountedByAnyLeader`, which failed without the fix.

**Cost.** A run's count of accepted calls can fall. A job with withdrawn calls adds a few lazy records to the control log. An early call that ended before it was withdrawn still counts, since it ran.
