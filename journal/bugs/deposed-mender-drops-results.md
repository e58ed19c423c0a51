# A deposed control leader dropped results that its successor had served

**Found by** reading, as two coordinators at one owed `forget`, and then on a real cluster of three.

**How it showed.** After a restore, `forget --first-answers` and `accept-loss`, the control leader was paused as it began that forgetting. Its successor carried it out and served.
Once the first woke, a function that adds a random number to a first answer gave a second answer, with no order in between.

**Cause.** The mender sent its orders to whoever led. Tickets keep a stale one from the shards, but nothing kept it from the ledger, where each pass drops what came of first answers. A mending has the same step.

**Fix.** The mender's orders for the ledger go only to its own coordinator, which refuses them once deposed. It also gives no order once that has lost the lead or the hold has changed.
That check alone would leave a gap for a pause. The address alone would let old work go on if the lead came back.

The retention rule needs neither. It keeps first answers, and the ledger ignores an earlier cut.

**Test.** `LostPastTest.aLeaderThatWasPausedInARepeatedForgetDropsNothingOnceItsSuccessorServes`.

**Cost.** A mending starts again after each change of the control leader, as the successor's always did.
