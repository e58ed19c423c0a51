# An idle run keeps content

**Found by** `RetentionTest`. Seven records of content were still held after two minutes, by a worker with nothing to do.

**Cause.** A request whose thread has been woken to look ahead is listed for 20 ms, and then looked at again. But only a run that has work gets that look, so an open run kept its last requests, with the names in their arguments and outcomes.
We first suspected the batches in which [slots hand over answers](../slots-that-own-calls.md). A dump of the heap showed that list as the only holder.

**Fix.** A run that has nothing left on a worker empties both lists of `IdleTimeWork`.

**Test.** `IdleRunTest`, beside `RetentionTest`.
