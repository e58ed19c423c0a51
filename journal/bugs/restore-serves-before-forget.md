# A restored cluster served a first answer that had been forgotten

**Found by** a tester (a model), in [the fix of 11.7](11.7-lost-past.md).

**How it showed.** `forget` was refused until `accept-loss`, and the backup's submitted runs started at once after that. So they got a first answer that the operator had freed since the backup.

**Cause.** A forgetting needs mended shards, and its census needs shards that serve.

**Fix.** Under the hold, `forget` only works out its cut, and leaves that in the ledger (`Hold.Owed`). After the mending the control leader carries it out with no census, and callers are refused until then.
Orders that free first answers go before those that keep them, because keeping dates an answer anew. For the same reason a new `forget` waits for them.

| Not chosen | Why |
| --- | --- |
| To mend and forget under the hold | A mending ends results for good, and the operator may yet find the missing disk. |
| To keep the age and not the cut | The wait for `accept-loss` would then free first answers that the operator meant to keep. |

**Test.** `LostPastTest.aRepeatedForgetIsCarriedOutBeforeTheBackupsRunsStart`, which restarts the cluster between the order and `accept-loss`.

**Cost.** The content that those results named stays until the next `forget`.

## Callers were told that a shard had no leader

No shard serves under the hold, so hubs sent their usual notice, that a majority of some stripe may be down. The control leader now tells them why (`AfterLoss`). They say nothing beside a refusal, and say so while the shards are being mended.
`HoldScenarioTest` shows it.
