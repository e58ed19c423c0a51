# A run that had skipped trades looked complete

**Found by** a tester, which was a model. The page, `runs` and `attach` said "10 of 10, finished" of a run with two contained failures.

**Cause.** Only the client knows which failures its answers rest on, and it told only its standard error.

**Fix.** Its goodbye carries their number, which is kept with the run. Their arguments and reasons stay with the client, since other users can see a run. It shows from level 2, and only once the run has ended.

**Test.** `ContainTest.eachDefectEndsAsInPlainJavaAndIsKeptAndListedThroughSavedParents`.
