# A hub that was stopped together with the control leader is shown as lost

This bug is open.

**Found by** an independent tester (a model), after 63a06348.

**How it showed.** A hub and the control leader got SIGTERM together, and `health` named the hub as lost, in 4 tries of 4. With 2 seconds between the signals it did not.

**Cause.** Since [a new leader misses the hubs that the last one had](health-misses-lost-hub.md), a goodbye counts only once it is in the control log. The hub says it to the leader alone and waits for no answer, and the leader writes it lazily.

**Why it is open.** We tried no fix. Writing the goodbye at once would only narrow the race, since the leader may be gone before it arrives.
The hub could tell every member instead, and each could remember that until the hub is back. That gives followers new state, and there was no time to test it.

**Test.** `KnownScenarioBugsTest.aHubThatIsStoppedTogetherWithTheLeaderIsNotLost` is the expected failure, on a made-up clock.

**Cost.** `health` is degraded, and `health --wait` waits, for two minutes or until the hub is back. Calls are not affected.
