# Under `retain`, a connected service filled its worker's heap

**Found by** a tester, which was a model.

**How it showed.** One `Cluster` stayed open under `retain 10s`. Its program had a static table of 64 MB, and a callee that draws. Within 80 s a sound call failed for lack of memory on a worker of 384 MB.

**Cause.** Since the fix of 11.6, each cut of a `forget` gives such a program a new bundle. A worker kept every copy that an open run had used.

**Options.** To let go of any copy that a run has not used lately would reload large programs between their phases. To keep the cut out of the bundle would put it in every task and loan.

**Fix.** A run's claim on a copy ends once it has claimed the same code under other salts, and no task or call of the older bundle is open on that worker. The copy is then unloaded, unless another run has claimed it.

**Test.** `RetentionTest.aWorkerLetsGoOfTheCopiesOfAnOpenClientsProgramThatForgetsHaveOutdated`.

**Cost.** None on the path of a call. While an outdated copy still has work, the worker looks for that work ten times a second.
