# A withdrawn stretch stopped a run

**How it showed.** `ClusterMapTest.aMapThatHasFailedLeavesNoCallsToRun` hung once, in the call that follows its failed map. Heap dumps showed a hub that wanted 10 calls, a queue of 281, and a dealer with no time at which to look again.

**Cause.** A hub is dealt from [a stretch of its own](../dealing-stretches.md). If all the calls there had been withdrawn, it was dealt nothing, and the dealer waited for a new demand, which an idle worker never sends.
The fault is as old as stretches. It needs a stretch that is longer than one demand, which became likely here when [lambdas that call no function](../ranges.md) got a wider window.

**Fix.** Whatever is still wanted after the stretches have been dealt is taken from the whole queue.

**Test.** `SpanScenarioTest.aWorkerWhoseStretchWasWithdrawnGetsTheNextCall`.
