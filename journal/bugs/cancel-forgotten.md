# A cancel was forgotten after 300 more runs

**Found by** our own journal, as what was left of [8.1](8.1-run-state-guessed.md).

**How it showed.** A run was cancelled while its client was away, and 400 other runs ended. The client came back, and its run went on.

**Cause.** The cancel was a flag in the run's header, which goes with the list of recent runs. A run that the leader did not know was taken for a new one.

**Fix.** A cancel is also a record of its own in the control log, which holds only the run's id. A run that is unknown is looked up there when it opens or submits.

**What we turned down.** Keeping cancelled runs whole would fill `runs`, and the leader's memory with their tables. Refusing every unknown run that says it is old would end clients that were only paused.

**What failed.** At first such a run was told of the cancel but not listed again, so its goodbye would have gone unconfirmed.

**Tests.** `aCancelOutlastsTheListOfRuns` and `anOldCancelOutlastsACheckpointAndALeader` in `RunStateScenarioTest`. Both failed without the fix.

**Cost.** Each `cancel` adds 18 bytes to a checkpoint. The last 100,000 are kept. A client that cancels its own run says goodbye, and adds none.
