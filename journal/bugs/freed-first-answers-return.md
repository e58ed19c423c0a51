# An interrupted `forget --first-answers` brought back first answers without their content

**Found by** two testers (models) at once, who were set on the fix of [1.9](1.9-first-answers-forgotten.md). That fix caused it.

**How it showed.** `forget --first-answers` was killed after its first shard, and a plain `forget` followed. Thirteen of 200 calls then failed for good with "The cluster does not hold the content".

**Cause.** Whether a retired first answer still counts was read from the shard's newest ticket. The freeing pass had cut their chunks in the first shard. The next ticket kept first answers, so those in the other shards stood again.
The fix had guarded the opposite order, and its model test never mixed the two kinds of pass.

**Fix.** A forgetting that finds a freeing one unfinished first finishes that, at that one's own time. This needs no new state, and covers an unfinished `forget` of an earlier release too.

**Test.** `ForgetTest.firstAnswersThatAnInterruptedForgettingWasFreeingDoNotComeBack`.

**Cost.** One more pass, once.
