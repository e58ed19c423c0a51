# 1.2 A log that had lost its end passed for intact

**Found by** an independent tester, a model, at ca269c89 (`store/zeroed-log-end`, `store/short-log`, `store/missing-log-file`).

**How it showed.** Coordinators 1 and 2 saved 200 results while 3 was down. The end of the log of 2 was zeroed, cut or removed, and 2 and 3 started. All 200 calls got second answers.

**Cause.** Only the log said how long the log was. Zeros or an early end were taken for a write that had never been synced, and the newest file in the listing for the last.

**Fix.** After each sync of the log, and before any acknowledgement, the member overwrites and syncs a 20-byte file, `synced`, with the last index (`Mark`). Before a log is cut back, the mark is lowered.
A member whose log ends before its mark, or whose mark is missing or damaged, is in doubt. Whatever lies past the mark was never acknowledged, so its state no longer matters.
The guess about zeros is left only for the first start on a folder of format 2.

The tester suggested a mark that the log's own sync covers. That would have to lie in the log's file, and so would vanish with it.

**Tests.** `LogFilesTest` has the zeroed, short and missing ends, and the harness has `lose-log-end`. The simulator's `CUT_LOG` covers what the protocol does once a member is in doubt.

**Cost.** Each batch of writes takes two syncs in a row in place of one, on every member. The second overwrites one sector and changes no size. The folder format is 3, and older folders are converted at their first start.
