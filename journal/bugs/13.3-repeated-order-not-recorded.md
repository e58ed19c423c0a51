# A second `share` or `revoke` with the same words left no line

**Found by** the case `operator/audit-lists-other-orders`.

**Cause.** To record a retried request once, the leader recorded these two orders only if they changed something. An operator who repeated one got no line.

**Fix.** Like the other orders, each now carries a random id of its command, and the record has one line for each id.

The same case stopped at `up`, which exited with 1 after a restore although every node had started. It now exits with 0, prints the variables that `accept-loss` needs, and says that the cluster waits.

**Tests.** `AuditTest`, and `TestCluster.restartHeld` in every test of a restore.
