# A result outlived the first answer from which it was computed

**Found by** a tester (a model) of the operator's tools, at 17e28782. Commit ca269c89 has it too, by reading.

**How it showed.** A cluster was restored from copies of different moments, as the manual allows, after a file had changed. One run then got `twice(x)` = 8.5 and `fixing(x)` = 9.99, for a fifth of the days.
Our own tests showed the same after a shard went on from nothing, and after `forget --first-answers` with an age.

**Cause.** A parent lies in another shard than its children, and may be younger. Nothing records what it used. That is harmless for a callee that gives the same value again, and a first answer does not.

**Fix.** Whenever first answers may have gone, the control group records a salt, as `drop` does. It counts in the identity of every ordinary function that can reach an `acceptFirstAnswer` function, and in no first answer's own.

**What the fix missed.** A tester who was set on it killed `forget --first-answers` when three of eight shards had retired, and got the mixture for 46 of 200 days (`interrupted-forget-mixes`). The salt was recorded only after all had.
It is now recorded before as well, which `MendingTest.whatCameOfFirstAnswersIsDroppedBeforeAnyIsFreedAndAgainOnceAllAre` checks. That test failed before.

**Rejected.** Retiring all ordinary results would have thrown away a whole night for the loss of one shard. Marking each parent in the store needed a new kind of record and a scan, where a salt needs neither.

**Tests.** `RestoreTest.aResultDoesNotOutlastAFirstAnswerThatItUsed` and `DiscardedResultsTest.aNewerResultDoesNotOutlastAFirstAnswerThatIsFreed`. Both failed before.

**Cost.** All such callers run again, also those whose first answers survived.

**Limit.** If the command is killed between the two salts, a parent that was computed in that moment can disagree until the next `forget`.
A first answer that was computed from another cannot be computed again, so it stays. A function that draws unseeded random numbers is not known as such, so its callers stay too.
