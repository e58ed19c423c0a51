# A map that has failed leaves its calls running

**Found by** an independent tester, which was a model, after the first fixes of this round.

**How it showed.** After item 0 of 400 threw, the client's next call waited 25 seconds for the other 399.

**Cause.** `LambdaMap` never withdrew what it had sent ahead.

**Fix.** It does so whenever it ends early, but for an interrupt, after which accepted calls are promised to finish.

**Test.** `ClusterMapTest.aMapThatHasFailedLeavesNoCallsToRun` counted 362 begun calls without the fix.

**Python.** Its `map` left up to 4,096 calls running, since the stream had no request that withdraws one. A request may now name a group, and another withdraws the group, which `map` does on any
failure and on Ctrl-C. Withdrawing by ids was dropped on paper: lines are parsed side by side, so a withdrawal can overtake its request. The window is one smaller, to leave room for that line.
The process keeps the name of each withdrawn group. `test_a_failed_map_withdraws_its_other_calls` timed out after 60 seconds without the fix.
