# One seed of the simulator gave two histories

**Found by** `UpkeepTest.aSeedHasOneHistoryOnRealStores`, which failed once on a busy machine.

**Cause.** A simulated client is the product's own, and tells a census every name that its JVM holds, by weak references. The test before had left hundreds of names as garbage. A collection between the two plays changed the client's messages.
The checks at rest, beside which it showed, had no part in it. Nor had the stores' threads, which were the first guess.

**Fix.** `ClientCensus` passes on only the names that the client reports and that have reached it, in the order of their arrival. One scenario had such a filter, but the number and order of its messages still depended on garbage.

**Test.** `UpkeepTest.aNameThatAnEarlierTrialLeftInTheJvmChangesNoHistory`. The test that failed now covers `answers-behind` too.

**Cost.** None to the product.
