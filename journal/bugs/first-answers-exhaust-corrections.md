# Two fixes of first answers refused sound programs

**Found by** two independent testers (models), within twenty minutes of being given the fixes for [the caller's settings](first-answer-ignores-settings.md) and [files](first-answer-ignores-callers-file.md).

**How it showed.** A function summed 50 new first answers, each with a callee that asked about a file of its own. It failed with "A call was made 20 times", where ca269c89 printed 2450.
A first answer that read `user.dir` was refused too.

**Cause.** Each such answer needs a round in which the caller confirms the file, and those rounds counted towards the limit for corrections.
Every property that the caller's JVM has was taken for one that the user had chosen.

**Fix.** Confirmations have a limit of their own, which is 200. A property that describes a machine is the worker's in a first answer, as its files are.

**Tests.** `ScratchFilesTest.manyFirstAnswersMayHaveCalleesAskAboutASharedFolderAndAboutTheirOwn`, and `CallersInputsTest.aFirstAnswerGetsThePropertiesThatDescribeItsWorker`, which was refused without the fix.

**What is left.** Past 200 the call is still refused, with the remedy, and the changelog says so. The limit cannot simply go, because a file's name may differ in each attempt.
