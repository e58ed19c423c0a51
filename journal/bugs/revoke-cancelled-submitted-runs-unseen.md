# `revoke` cancelled submitted runs without saying so

**Symptom.** `knotwork revoke ann` ended Ann's submitted runs, but it did not list them, and `audit` had no `cancel` event for them. It was found by reading.

**Cause.** A run could be cancelled in three ways. `Rights.cancel` and `SubmitQueries.cancel` each wrote their own audit event, and `Mains.cancelAllOf`, which `revoke` reached through a callback, wrote none.
It also closed the attempt's run before `revoke` made its list of open runs.

**Fix.** `Rights` cancels both kinds of run, and the callback is gone. `Rights` is also the one gate for a client's messages now, and asks `Passes` only for its ruling.
A run that is revoked between its submission and the end of its upload gets two events, since both are cancelled. It is listed once.

**Test.** `SubmitScenarioTest.revokingAUserListsAndAuditsEachSubmittedRunThatItCancels`.
