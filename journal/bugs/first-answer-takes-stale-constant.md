# A new first answer saw what a class initializer had been told in an earlier run

**Found by** an independent tester (a model) at d3a3e587.

**How it showed.** `static final boolean STRESSED = Files.exists(flag)` was false in one run. After the flag was made, ordinary functions saw true, and every new first answer saw false for good.

**Cause.** A worker keeps its copy of a program between runs. What the copy has assumed goes with each result, for the client to correct, but [not with a first answer](first-answer-takes-stale-callee.md).

**Fix.** Before a first answer is saved, the worker asks the copy's questions again. If an answer differs, the call fails with its assumptions, and the client has it made again in a fresh copy.

**Test.** `FilesInOrderTest.aNewFirstAnswerIsNotMadeFromWhatAnInitializerSawInAnEarlierRun` got "false".

**Cost.** Such a body runs twice, and only its second answer is seen.
