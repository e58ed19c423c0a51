# Backups stopped, and `health` said healthy

**Found by** testers, which were models. [backups-that-last](../backups-that-last.md) has the designs.

| They stopped after | Cause | Fix | Test |
| --- | --- | --- | --- |
| Anything | The cluster did not know of the schedule. | The command reports, and `health` tells of silence and of failures. | `BackupSchedulesTest`, `BackupTest` |
| Every coordinator had moved | The command began from its first list each time. | It learns the addresses from each report's answer. | None |
| New stripes | Orders could not be copied, and nothing began a backup. | One begins at once. | `BackupTest` |
| A stalled upload, or a 409 | Writes had no timeout, and little was repeated. | Each attempt is bounded and repeated. | `S3PlaceTest` |
| A backup that did not fit | Only a finished backup pruned. | The failed one gives up its number, and removes its pieces. | `CatalogTest` |
| `finalize` beside an old command | Only the hubs' links were counted. | The control leader counts those of its operator's service too. | None |

A sound backup was also called damaged if two orders came while its pieces were listed. A reader now goes on to the later revision (`CatalogTest`).

**Cost.** One small request a second to each member of the control group. A failing store takes about a minute to give an error.
