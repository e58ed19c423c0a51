# A worker's full disk cut a submitted run's output short, and the run finished

**Found by** a tester (a model) who read the code of submitted runs.

**How it showed.** With no room for its standard output, `main` ended with status 0, and `fetch` printed only the part that had fitted.

**Cause.** That output is a file in the worker's temporary folder, and `System.out` hides a failed write.

**Fix.** A failed write to either stream ends the attempt with status 74 (`cli/WholeOutput`). It counts as a crash, so the next attempt prefers another worker.

**Test.** `SubmittedMainTest`.
