# A weight took effect before it was saved

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** an independent tester (a model), with `verify/faults/partitions --users NEW_DIR minority-site`.

**How it showed.** With the control leader cut into a minority, `share` listed 266, then an unconfirmed 270 for 2 s with no audit line, then 266 again. Nothing confirmed was lost.

**Cause.** `Weights` changed its table as it queued the write. `Rights.revoke` did the same, and cancelled the user's runs at once.

**Fix.** Both act only once the row, and the audit line ahead of it, are durable. Each remembers what has been ordered, so a repeated order is still audited once.
A revocation's cancels now need a second entry. If the lead changes between the two, the order is unconfirmed, and its repeat cancels the runs.

**Test.** `RightsScenarioTest.aWeightOrARevocationHasNoEffectUntilItIsDurable`. Whether a plain `cancel` shows early was not examined.
