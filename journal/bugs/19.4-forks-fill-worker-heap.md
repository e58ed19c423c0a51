# 19.4 A function's forks filled a worker's heap

**Found by** a tester, which was a model.

**How it showed.** 50,000 forks that each passed a new array of 30 KB crashed a worker of 768 MB, where plain Java needs 96 MB. So did a million small ones.

**Causes.** Nothing made a forking thread wait. And a `Fork` kept its call's arguments and all its machinery for as long as the program kept it, even after the answer.

**Fix.** A thread waits before a fork while it has 256 KB of forks unanswered, all threads together have a twelfth of the heap, and over a third of the heap is in use (`OpenForks`). It goes on when an eighth of its own have ended.
Plain Java would have waited for each, so this cannot hang a sound program. It works in a child process too. A fork that has ended keeps only its outcome (`BodyFork`).

**A wrong step.** The first version counted that wait as one of the lambda's. Later forks of that line were then run on trial, at 700 bytes each, and 400,000 filled a heap of 256 MB.

**Cost.** 500,000 forks took 3.4 s against 3.3, which is within the runs' range. The heap's use includes garbage, so a body with that much open may wait when it need not.

**Open.** A fork that runs on trial, such as `fork(() -> 2 * value(curve))`, keeps what its lambda captured until its join. 10,000 that each captured 32 KB filled a heap of 256 MB.
Having the `Fork` let go of its trial did not help, and was dropped. By reading, `Sequence` keeps up to 65,536 trials for their marks, whatever they hold.

**Test.** `SmallWorkerTest.forksThatEachPassANewArray`.
