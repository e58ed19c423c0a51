# A report got its lines again whenever a body ran again

**Found by** a tester, which was a model, as `enum-check-appends-twice` and `report-lines-repeat`. Three rows gave six lines, and four sections about ten separators, with no fault.

**Cause.** Knotwork runs a body again for many reasons, each of which took it to be pure. We went through all of them, and found the last four by reading.

| Why it runs again | Now |
| --- | --- |
| The check of an enum table's order | That run's appends go nowhere, unless it has itself emptied or made the file. |
| A separator passed for a log, was written early, and a callee then needed its turn | One fixed text is no log if a function that it or its callers reach appends to a report. |
| A first answer waits for its caller to confirm a file | It ends before its first line. If it or a parent has written one by then, that is an error. |
| A fork conflicts with its parent | A parent that has appended tries no fork, as `main` tries none. Any other conflict is an error. |
| A passing fault | An error |
| Its copy of the program is spoiled, or a thread was refused | An error |
| The survey of a refused call's fields | Its appends go nowhere. |

**Turned down, unbuilt.** Cutting the file back would also cut a saved callee's lines, or another thread's. Skipping as many appends as the first run made is wrong if that run took a fallback, or stopped with a stream open.

**Tests.** `AppendsTest`: five rows of `aReportHasPlainJavasLines`, `aBodyThatHasAppendedIsRefusedRatherThanRunAgain`, and the test of the survey.

**Cost.** Three kinds of program that gave a doubled line now fail. One can fail for a neighbour that left a cache half made.

**Open.** A call that was told wrongly of a file has ended and been saved before its caller corrects it, and both runs append. Nothing tells that from a file that has changed between two runs, where both should. `KnownTurnBugsTest` shows it. A crash still repeats lines, as the manual says.
