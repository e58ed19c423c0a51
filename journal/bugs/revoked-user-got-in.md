# A revoked user got in, and deleted outputs

**Found by** tester models (13.2): during a restart, and through a hub that had an old `ca.pem`.

**Cause.** For queries, only hubs checked revocations, and a new hub sent its waiting queries before it had the list. A hub that knew no users reported unnamed callers, who could act for anybody.

**Fix.** Every query passes `Rights.admit` at the control leader. The ledger notes each user who shows a certificate, and an unnamed caller acts for none of them. Once anybody is revoked, unnamed callers are refused altogether. Refusing them as soon as users exist would have ended open runs during the rolling restart that brings users in.

The same table lets `revoke` refuse a name that nothing shows to exist. A worker no longer uses a node's key.

**Test.** `SubmitScenarioTest.everyReservedRequestIsRefusedToAllOthersAlsoWhileAHubOrALeaderStarts`. `RightsScenarioTest.withoutUsersAnyClientCancelsButNoneIsAnOperator` had required that an unnamed caller can cancel a named user's run. It now cancels another unnamed caller's, and is refused the named one.
