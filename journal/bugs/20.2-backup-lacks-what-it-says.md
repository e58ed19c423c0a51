# A backup lacked what it said it had

**Found by** a tester, which was a model. [backups-that-last](../backups-that-last.md) has the designs.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Of two overlapping backups, the later exited with 0, and its 20 first answers were in neither. | The first revision's name is the lock, and it was pruned after two orders. | That revision stays, and a number that has any revision is taken. | `CatalogTest.noNameIsUsedTwiceHoweverManyOrdersHaveCome` |
| After a restore a run was listed as finished, and `fetch` failed. | The control group was later than the shards, and a mending looked only at the shards' names. | It seeks each submitted run's content too. The run starts again, or fails if its inputs are gone. | `BackupTest.aScheduleGoesOnAfterNewStripesAndARunWhoseOutputItLacksStartsAgain` |
| A `forget` during a copy reached both backups. | The revisions without it were pruned. | The last one before it stays, and `--number` restores it. | `CatalogTest`, `BackupTest.laterOrdersComeBackAndAnEarlierBackupLacksThem` |
| After `finalize`, the old release restored the backup from before it, and crashed. | The level counted as an order. | No order is copied across a level. A new backup is taken, whose format names it. | None |

**Cost.** Each backup keeps up to two more copies of the control group.
