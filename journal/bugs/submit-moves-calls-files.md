# `submit` sent the files that calls write to a worker's own folder

**Found by** a tester, which was a model.

**How it showed.** On a disk that all share, `submit app.jar $PWD/out` ended with 0, and the reports that its calls wrote lay under a worker's working folder.

**Cause.** So that `fetch` could bring back what `main` writes there, `submit` made the path relative. A call resolves that against its worker's folder.

**Fix.** The path stays as it is if any function may change a file, as it did in 02897ca5. A refusal would have broken those programs.

**Test.** `SubmitTest.callsWriteWhereAnAbsolutePathLeads`.

**Cost.** With such an argument, `submit` reads the program's functions.

**Since undone.** No function may change a file now, so the path is always made relative. The test went with that.
