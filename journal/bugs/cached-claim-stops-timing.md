# A claim that the cache answered stopped the timing of its shard

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** [a reading of the code](../left-from-the-second-redesigns.md).

**Cause.** `HubClaims.passUp` was also true for a claim that never left the hub. `AnswerTimes` then waited 10 s for its answer, and meanwhile timed no other claim at that shard, so a coordinator that was behind could go unnoticed.

**Fix.** The hub asks the cache in a step of its own.

**Test.** `SickNodeScenarioTest.aClaimThatTheCacheAnswersDoesNotStopTheTimingOfItsShard`.
