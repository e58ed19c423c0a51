# A first answer's callee was told of the worker's file

**Found by** an independent tester (a model).

**How it showed.** A function that asked about `desk/overrides.csv` gave 25 to `main`, which had the file, and 10 for good to a first answer that called it.

**Cause.** A first answer is saved without assumptions. Those of its callees were checked against the worker's disk alone.

**Fix.** If a callee asked by a relative name that the caller has not answered, the first answer is not saved. It fails with an assumption that no process shares, so the caller sends its own answers and makes the call again.

**Test.** `ScratchFilesTest.aFirstAnswersCalleeIsToldOfTheCallersFile` printed `false,false false,false` without the fix.

**Cost.** Such a first answer's body runs twice when it is new. A call that makes over 20 of them, each with another relative name, is refused, and gets further with each run.

## Absolute paths and initializers

The first fix left an absolute path to the worker's disk, because first answers over a shared folder would have met the limit of 20 rounds. Looking for the same mistake showed that a class initializer's question was not confirmed either, even by a relative name.

**Fix.** The caller confirms both. Rounds that a first answer asks for no longer count towards the 20, and there may be 200 in all.
A path under a folder that a function has made during the call is left out. A temporary folder has a new name in each attempt, so the rounds would never end.

**Tests.** In `ScratchFilesTest`, `aFirstAnswersInitializerIsToldOfTheCallersFile` and `aFirstAnswerIsRefusedIfItsCalleeMissesAnAbsolutePathOfTheCallers` both printed `false` without the fix.
`manyFirstAnswersMayHaveCalleesAskAboutASharedFolderAndAboutTheirOwn` guards what worked before.

**Cost.** More new first answers run twice, and each round loads the program again. A way for a worker to ask the caller and wait would remove both costs.
