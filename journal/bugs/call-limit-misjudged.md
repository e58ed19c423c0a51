# Three misjudgements of the call limit

**Found by** a tester, which was a model, on a real cluster.

| How it showed | Cause |
| --- | --- |
| Two runs with one limit share an endless call. Once the first is cancelled, the second never gets its error. | `LongCalls` skips closed attempts, although `isUnwanted` spares this one. |
| A call of 4 s fails a limit of 6 s. | The check of enum order, the check of a repeat and a `map`'s retried lambdas all count. |
| A worker limps for 5 s. Its first copy then fails the run by the limit, while the second still runs. | A recovered worker's failure is taken at once. |

| Fix | Test |
| --- | --- |
| An attempt is charged for as long as some run wants it. | `CallLimitTest.aSharedCallKeepsItsLimitAfterTheRunThatBeganItIsCancelled` |
| Each check's repeat has the whole limit, as any other new start has. | `CallLimitTest.theCheckOfAnEnumsOrderDoesNotCount` |
| Once an item of a `map` is stopped, what its batch was charged is taken back. Starting the whole count afresh would have let an endless loop of such maps pass. | `CallLimitTest.itemsThatRunAgainInOrderCountOnce` |
| An attempt that began before its worker was set aside cannot fail a run. The worker asks for the call again. | `RetriesTest.aFirstCopyThatFailsAfterItsWorkerHasRecoveredWaitsForTheSecond` |

**Cost.** A call that is checked can take its limit once for each repeat. A true failure on a worker that was set aside comes later, from the second copy.
