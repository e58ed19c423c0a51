# `forget` succeeded although it did not know the time

**Found by** a tester (a model), by reading. It was not shown on a real cluster.

**Cause.** For a moment after a clock has changed, a shard gives the time as 0. `forget --older-than 0s --first-answers` then freed nothing, and yet recorded that no result of an earlier release was left.

**Fix.** It waits for the time as it does for a census, and then fails with the reason.

**Test.** `ForgetTest.withNoAgreedTimeItWaitsOrFailsInPlaceOfForgettingNothing`.

**Cost.** None.
