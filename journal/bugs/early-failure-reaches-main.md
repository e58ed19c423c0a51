# `main` got the exception of a call that had been started too early

**Found by** an independent tester (a model) at d3a3e587.

**How it showed.** A loop in `main` made a folder and called a function that wrote into it. The second call threw `NoSuchFileException`.

**Cause.** The call had been started before the folder was made. A worker throws away an early call's failure and asks again, but `main` took whatever the early call had ended in.

**Fix.** Such a function is [no longer started early](early-call-writes-file.md). Where a library does the writing, `main` now does as a worker does.

**Test.** `FilesInOrderTest.mainIsNotGivenTheFailureOfACallThatBeganTooSoon` failed with that exception.

**Cost.** A call that failed early is made twice. One that is still running when its turn comes is not, here or on a worker.
