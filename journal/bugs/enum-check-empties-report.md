# The check of an enum table's order emptied a report

**Found by** a tester, which was a model. A parent wrote a heading and had callees append rows. Only the heading was left, with status 0.

**Cause.** The second run emptied the file again, and its callees were saved, so they wrote nothing.

**Fix.** That run's changes are undone by an `UndoLog`, as those of a repeat are.

**Test.** `CheckingRunsTest.aReportKeepsItsCalleesRows`.

**Cost.** The check copies each file that it is about to change.

**Open** (`synced-append-refused`). [That run's appends](report-lines-repeat.md) go to `/dev/null`, which cannot be synced. This error is new, and takes the place of a doubled line. There was no time to try a fix.
