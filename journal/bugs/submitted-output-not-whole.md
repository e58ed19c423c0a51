# A submitted run's output was cut, lost or mixed, with status 0

**Found by** a tester model, in seven cases (11.8), and in kindred ones of 13.1, 13.2 and 15.1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A report had 156,963 rows of 400,000. | A `PrintWriter` hid a full disk. | `DiskWatch` ends the attempt near a full disk. |
| A child's file was cut short, and a tool outlived `revoke`. | A script killed one process group when `main` ended. | `MainWatcher` is a subreaper. It waits for all descendants, and any that it must kill fails the run. |
| A write to `/dev/stdout` lost the output. | The streams were plain files. | They are pipes. |
| `../report.csv` was lost. | Nothing looked outside the working folder. | Such an argument is refused, and such a file fails the run. |
| Old parts stayed beside new ones. | Removals were not recorded. | They are, and `fetch` repeats them or refuses. |
| Two fetches replaced each other's file. | It checked, and renamed later. | A new name is made by a hard link. |
| Standard error was lost, and no name was synced. | Nothing checked. | Both streams are checked. Files, folders and redirected streams are synced. |
| Mode 600 became 644. | Modes were not kept. | They are, and `main` has its submitter's `umask`. |
| Folders counted as files, and a name crashed `fetch` in the C locale. | | They have a limit of their own, and the name gets an error with its remedy. |

**Options.** Finding descendants by a variable in `/proc` would have kept the script, but `env -i` escapes it, and bash cannot call `prctl`. The JDK's own pipes close when `main` ends. A hook on failed writes would not cover children. Waiting for children without limit would let one daemon hang a run.

**Tests.** `SubmitTest.allThatMainAndItsChildrenLeaveIsKeptOrNamed` and `aCancelEndsADescendantThatHasLeftItsSessionAndItsParent`, `ParcelTest` and `InputFilesTest`. The full disk and `/dev/full` were checked only by the testers' cases, and the syncs by no test.

**Cost.** Each attempt has a second JVM, with a heap of 32 MB. A `main` that leaves a daemon now fails. The stored lists gain fields, and the old ones are still read.

**Limits.** The disk is polled, so a process of `main` that fills and frees it between two looks [is missed](full-disk-between-two-looks.md). Descendants escape if the watcher itself gets SIGKILL. Neither was seen.
