# A hub that was stopped together with the control leader is shown as lost

**Found by** an independent tester (a model), after 63a06348.

**How it showed.** A hub and the control leader got SIGTERM together, and `health` named the hub as lost, in 4 tries of 4. With 2 seconds between the signals it did not.

**Cause.** Since [a new leader misses the hubs that the last one had](health-misses-lost-hub.md), a goodbye counts only once it is in the control log. The hub said it to the leader alone and waited for no answer, and the leader writes it lazily.

**Fix.** The hub tells every member, and each remembers that until the hub is back (`MemberEndpoint`). Writing the goodbye at once would only have narrowed the race, since the leader may be gone before it arrives.

**Tests.** `LostHubScenarioTest.aHubThatIsStoppedTogetherWithTheLeaderIsNotLost`, which was the expected failure, and `aGoodbyeDoesNotExcuseALaterDeath`.
