# Equal users got unequal shares

**Found by** [ten runs at once on separate machines](../many-runs-on-many-machines.md). Nine users of equal weight ended after 89 to 233 s.

**Cause.** Slots are shared by weight, but here they were idle, and the worker's window set each run's rate. The run that came first in a turn took all the room that the turn's answers had made, and every worker had the same order.

**Fix.** Runs start their work in the order of how little they have under way for their shares. [The other options](../ten-runs.md) have their numbers.

**Cost.** Each turn sorts the open runs, which was not timed. The simulated rate was 1.5% lower, in one seed.

**Test.** `RerunsTest.equalUsersGetEqualSharesWhileTheSlotsWaitForTheServers`. The least served run had 65 and 69% of the most served one's calls in two seeds, and now has 92 and 93%.

**On separate machines** ten runs then ended within 2 s of each other, in one trial.
