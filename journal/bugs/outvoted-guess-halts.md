# An empty coordinator halted before it could correct its guess

**Found by** CI, in `ShardsLeftOutTest.emptyCoordinatorsThatStartFirstGiveWayToARestoredOne`. It then failed 1 of 21 runs, seven at a time.

**How it showed.** After a restore, one of the two empty coordinators was gone. The other waited for it without end, so the cluster had no leader.

**Cause.** This is from the code and the missing process, since the test keeps no output of that node. Two checks raced. A coordinator that [has guessed its number of shards](restore-guesses-shards.md) asks its peers each second, and starts again if it was wrong. But a member also halts once a majority has other groups. If the first empty coordinator corrected itself quickly, it made that majority with the restored one, and the second halted before it asked again.

**Fix.** Being outvoted has its own exception. A coordinator that was given no `--shards` and has joined nothing starts again on it. Any other halts as before. Only leaving out the halt was rejected: among three new coordinators none has joined, so one that guessed before the others listened would wait for ever.

**Test.** `ShardsLeftOutTest.anEmptyCoordinatorWhoseGuessIsOutvotedChoosesAgain` has three new coordinators, so it needs no race. It was not run without the fix. A tester (a model) saw a guess corrected, and a wrong `--shards` still halt, but tried no stripes.

**Cost.** None on the path of a call.
