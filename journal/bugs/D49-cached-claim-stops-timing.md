# A claim that a hub's cache answered stopped the timing of its shard

**Found by** reading, by a model.

**How it showed.** A hub reported no time for a shard's claims for up to 10 s, which can hide a slow leader.

**Cause.** `HubClaims.passUp` was true both for a claim that went up and for one that the cache answered, so the hub waited for an answer to a key that it had never sent.

**Fix.** The cache is asked in a step of its own.

**Tests.** `AnswerTimesScenarioTest`.

**Cost.** It is the same work, on the path of a claim.
