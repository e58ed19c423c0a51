# A stalled `forget` made first answers stand again without their content

**Found by** a tester (a model).

**How it showed.** A plain `forget` was paused after its survey. A `forget --first-answers` cut half the shards and was killed. The first went on, and calls then failed for good with "The cluster does not hold the content".

**Cause.** Both tickets had the same count, and the one that keeps first answers is the higher. Only the survey looked for an unfinished freeing.

**Fix.** A shard refuses to retire for a ticket if it has another's of the same count. Every forgetting takes shard 0 first, so the loser has changed no shard.

**Twins, found by reading.** A survey missed a freeing that had reached only shards with nothing to retire. And the look after finishing one freeing did not check for another.

**Not chosen.** To refuse only where first answers are retired. The loser would then hold some shards with a later cut, and no ticket could finish the freeing without taking younger answers.

**Tests.** `ForgetTest.norDoTheyComeBackThroughAForgettingThatStalledBeforeThatOneBegan`, and the test after it.

**Cost.** None.
