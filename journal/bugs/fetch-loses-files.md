# `fetch --overwrite` replaced a user's file with less

**Found by** a tester, which was a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A ledger came back empty. | The guard halted `main` while the ledger was open, and the folder was kept as if `main` had chosen to end. | After a halt, a crash or a killed process, each file that the user has too gets a name that ends in `.new`, and nothing is removed. |
| A history in a hidden folder came back with one line. | A script appended to a file that stayed behind. The names in a hidden or very large folder are not known, and were taken for new. | Any such name counts as taken. |
| A row that `main` had added to SQLite vanished. | The log that stayed behind was applied to the fetched file. | `submit` refuses to leave a log behind, and `fetch` refuses to write under one. |

A `main` that fails by itself still replaces what it has written, as it would at home.

**Cost.** A process that makes a new file in a hidden folder which stayed behind now fails the run.

**Tests.** Four in `SubmittedFolderTest`.
