# `drop` again discarded first answers that never call the dropped function

**Found by** an independent tester (a model), in [the fix](drop-misses-first-answers-lambda.md) of the opposite mistake.

**How it showed.** After `drop Book.price`, four first answers were read again, and the saved ones were out of reach for good. One took a record whose `compareTo` calls `price`, and compared nothing. The others had `price` in an enum's other field, in a table that a loop fills, and in a `toString` that nothing called.

**Cause.** One search had to say yes or no, and both of its mistakes were silent. Each fix moved the line, and so made the other mistake.

**Fix.** There are two searches and three verdicts. `CalledMethods` has only calls with one possible target, and those answers go. `PossibleCalls` has all that the function can reach, less two narrow exceptions, and what is outside it stays.
In between, the saved keys are untouched, but callers ask for another key, whose step throws an error with both remedies. `drop NAME` or `drop --keep NAME` settles the drops before it, so the cluster now lists its salts in order of time. Identities sort them as before, and no stored format changed.

**Rejected.** Noting at run time what a body called says nothing about the answers that the releases saved, nor about what an initializer called earlier. Running the body again to watch it may take another path, since its file has changed.

**Tests.** `DiscardedResultsTest.theOperatorDecidesAboutAFirstAnswerThatMightCallADroppedFunction`, and in `IdentityTest`, `aFirstAnswerThatOnlyMightCallADroppedFunctionIsRefused` and `aDecisionSettlesOnlyTheDropsBeforeIt`.
Without the fix, their rows fail both ways: answers went that only might call, and answers stayed that do call, as through a table that a helper or another class fills.

**Cost.** An operator gives one more command for each function in doubt, also for one that does call the dropped function through an interface or a table. Such a function is refused even if it has no saved answer, since the cluster cannot list a function's answers. A kept name counts toward the limit of 1,000 dropped names.
The verdict is for a function and not for each call, so a call under an `if` takes the answers that went the other way too.
