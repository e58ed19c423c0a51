# A call that a hub held when a mending began was never answered

**Found by** CI, where `RestoreTest.aBackupMaySpanAForgetting` failed once, after passing four times in a row here. That one failure had a whole landing refused.
Repeated on a loaded machine, it failed 3 times in 16.

**How it showed.** After a restore, `forget` said for five minutes that a run "has lost its client, which may come back". `status` showed that run as detached, with 23 of 24 calls finished,
and an idle worker with no live call.

**Cause.** The end of a job is written lazily, so the backup of the control group sometimes had one call still open. The restored leader dealt it to a hub.
Then the [mending](1.6-dangling-content.md) began a new epoch, and the hub dropped all that it knew, its dealt calls included. Until mendings, a hub had only ever missed an epoch while
its link to the leader was down, so the leader had taken those calls back. Now the link stayed up, and the leader went on believing that the hub had the call. It also saw no reason to list the open runs again.
Any accepted call that was under way at a mending hung in the same way.

**How it was found.** CI's output had only the test's name. I guessed at five causes from reading, among them a run that waited for its client, which was only the symptom.
What settled it was to catch a repeat while it hung, dump the heaps of all four processes, and list who referred to a `Task`. The leader's market had it as dealt, and no hub or worker had it at all.

**Fix.** A hub that starts over on a live link to the control leader closes that link. The leader then does what it does for any lost hub.
That also covers a hub that joins while a census's epoch is on its way to disk.

**Test.** `MendingScenarioTest` failed with no call dealt again. With the fix, the test on real processes passed 28 times of 28.

**Cost.** Each hub dials the control leader once more in a mending, and the leader logs a separate hub as lost.

**Checked again.** The test covers both halves: the calls are dealt again, and the runs are listed again. Without the fix it failed 3 times of 3, and the [simulator](../simulator.md#forgetting-and-mending) failed 9 seeds of 10.
