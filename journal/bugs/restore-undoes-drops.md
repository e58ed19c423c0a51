# The manual did not say that a restore undoes later commands

A lead of an independent tester, which was a model. It was checked by reading.

**Cause.** A `drop` is a salt in the control log and `retain` is a rule there, and a `forget` is an order in each shard's log. A restore puts back earlier logs. The manual said only that what was saved after the copy is gone.
So a result that was dropped for being wrong is served again, and an old, shorter rule frees results within seconds of the start.

**Fix.** docs/operations.md says so, and what to repeat before clients return. The product is unchanged: a restore is for when every later disk is lost, so nothing is left that knows of those commands.
Repeating a `drop` is safe whatever the copies' ages, since each salt is random and cannot meet results that were saved under a lost one. The rule frees no first answers.

**Cost.** None.
