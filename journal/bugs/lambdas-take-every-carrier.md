# Endless lambdas in `main` kept every carrier from the first item

**How it showed.** `RunningAheadTest`'s `stale` hung on two and on three cores. Its first item waits for a call and then sets a rate, without which six later lambdas loop for ever.

**Cause.** `main` tries items on virtual threads, which are never preempted. Once the call had returned, no carrier was left for the first item, so it never came to the write that withdraws the others.

| Option | Verdict |
| --- | --- |
| More carriers | It only moves the number of items at which a map hangs. |
| Raise the scheduler's parallelism when an item starves | Each new carrier may take another endless item. Not built. |
| Platform threads | A map may have 16,384 items waiting. |
| `Thread.yield` at the other items' checks | Built first, and it still hung on one carrier. A thread dump showed that only the yielding threads ran. |
| **Pause the other items at their loops' checks** | Chosen. |

**Fix.** The program's thread already urges the item that it waits for, once a second. If that item has no carrier, `CarrierWatch` starts an empty virtual thread.
If that has not run by the next look, the checks are turned on for 100 ms, and every other virtual thread waits at them.

**Cost.** None while any carrier comes free within a second. Otherwise the program's compiled loops are discarded and its other items pause, at most once a second for each level of maps. That was not timed.

**Test.** `RunningAheadTest.endlessLambdasDoNotKeepEveryCarrierFromTheFirstItem` has one carrier on any machine. Without the fix, its program was still running after 20 seconds on two cores.
