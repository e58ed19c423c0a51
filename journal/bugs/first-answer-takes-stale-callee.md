# A new first answer was made from a callee's old answer about a file

**Found by** an independent tester (a model) at d3a3e587. Our [fix of 4.7](4.7-corrected-calls.md) caused it.

**How it showed.** An ordinary function had once said that a file was absent. After the file came, every new first answer that called it still got "absent", and was kept for good.

**Cause.** A first answer is saved without assumptions, since it must stand. That is right for what it has just asked itself, but it also dropped those of its callees, which can be of any age.

**Fix.** When such a function receives a result, the worker asks that result's questions again. If one differs, the call fails, and [the failure has the assumptions](stale-callee-fails-for-good.md).
The client corrects them and makes the call again, so the program sees only the right answer. If the client agrees with the old result and the worker does not, the error stands.

I first meant the worker to derive the corrected key itself. That never ends where an ordinary function stands between the two, because it would run again and take the same old result.

It broke at once when [first answers gained more keys](edit-loses-first-answer.md), since the steps between those keys passed on a failure without its assumptions. The whole suite caught that.

**Test.** `FileInputsTest.aNewFirstAnswerIsNotMadeFromWhatACalleeOnceSawOfAFile` got "default" in all five calls.

**Cost.** One test of each such file for each result that a new first answer uses.
