# Two restores got one identity

**Found by** a tester, which was a model.

**How it showed.** A worker that was frozen through a second restore was let in, and saved results that named lost content. And `backup --every` wrote the second past's orders over a backup of the first. A rehearsal could also displace the real backups.

**Cause.** A mending's number was counted from the backup's.

**Fix.** It comes from the calendar and from chance, and backups are pruned within one past. See [backups-that-last](../backups-that-last.md).

**Cost.** Backups from before a restore take room for 30 days. A mending waits until the coordinators have read each other's clocks.

**Tests.** `TicketsTest`, `CatalogTest.aRestoredClustersBackupsDisplaceOnlyItsOwnForAMonth` and `BackupTest.aRehearsalIsRefusedAtThePlaceOfAClusterThatStillRuns`.
