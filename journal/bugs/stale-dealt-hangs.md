# A hub's word for an earlier term kept calls from being dealt

**Found by** a tester, which was a model (`speed/stale-dealt-hangs`), in [the changes for a cut](../the-cut.md). It was never released.

**How it showed.** The control lead left a coordinator and came back while a hub's link to it was slow. Accepted calls then hung for good.

**Cause.** The hub's list of its calls, meant for the first term, arrived in the third. The answers of some had gone to the leader in between, so nobody dealt or answered them again.

**Fix.** The list names its term, and is dropped in any other. It costs nothing.

**Test.** `SilenceScenarioTest.whatAHubHadInAnEarlierTermIsDealtAllTheSame`.
