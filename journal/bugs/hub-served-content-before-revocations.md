# A hub served content before it knew the revocations

**Found by** reading (D14). A client's reads and writes of content go from its hub straight to the shards. A hub that had not reached the control leader began with an empty list of revocations, and one that had lost it kept an old list. Either served a revoked user.

**Fix.** `ContentGate` holds clients' requests for content until the present control leader has sent the list. Closing the link would have been simpler, but the link is how a client learns that there is no leader.

**Cost.** A client reads and writes no content while its hub has no control leader, even if the shards have leaders. Workers are not affected. The check is one comparison for each chunk.

**Test.** `RightsScenarioTest.aHubThatMayLackARevocationServesNoContentUntilItHasHeard`.
