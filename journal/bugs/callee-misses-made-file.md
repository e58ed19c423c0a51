# A callee's saved answer outlasted what its parent had done to the file

**Found by** an independent tester (a model) at d3a3e587. Our [own fix](4.7-functions-own-files.md) caused it.

**How it showed.** `rate(f)` had once been called while `f` was absent. A function that made `f` and returned `rate(f)` gave 0.02 for 0.05, and that was saved.

**Cause.** A parent drops the assumptions about a file that changed while it ran, on the theory that its callee asked just now. A saved callee may have asked days ago, and the change is just what makes it stale.

**Fix.** A worker turns down a result whose assumption a function on its machine has made untrue, and asks under the key that a client's correction would give. A new result leaves out such assumptions,
or one that a library's cache has kept would be turned down for ever.

**Test.** `FilesInOrderTest.aCalleesSavedAnswerGivesWayToWhatItsParentHasDoneToTheFile` printed `[there, there, absent, absent]`, since its calls also began early.

**Cost.** A worker reads its register once for each assumption of each result that it receives, on the scheduler's thread. Results that asked about no file cost nothing more.
