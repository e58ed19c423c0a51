# A client waits on a stale limit

**Found by** [workers' figures on 800 cores](../what-limits-short-calls.md). For the first seven seconds of a run, and often later, nine workers in ten had no task and the control leader had no backlog.

**Cause.** There were two. A client heard of its limit only in reply to a job, and one that has reached its limit sends none. So it did not learn that workers had taken all its calls until an eighth of them had been answered.

The test for that showed the second. A dealt call raised the limit by two, since a client keeps to half. But a full client starts again only at seven eighths of that half, so with everything dealt and nothing answered yet, it stayed shut even when it was told.

**Fix.** While a run is near its limit, the leader looks every 20 ms, and tells the client of any rise of a sixteenth. A dealt call raises the limit by three.

**Test.** `RunScenarioTest.aClientThatWaitsHearsThatWorkersHaveTakenItsCalls`.
