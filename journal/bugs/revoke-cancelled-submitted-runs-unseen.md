# `revoke` cancelled submitted runs without saying so

**Symptom.** `knotwork revoke ann` ended Ann's submitted runs, but it did not list them, and `audit` had no `cancel` event for them. It was found by reading, and again by a tester model (13.3).

**Cause.** `Mains.cancelAllOf`, which `revoke` reached through a callback, wrote no event and returned nothing.

**Fix.** `revoke` cancels them as `cancel` does. A run that is revoked before its submitter has left gets two events, since the upload's run is cancelled too. It is listed once.

**Test.** `SubmitScenarioTest.revokingAUserListsAndAuditsEachSubmittedRunThatItCancels`.
