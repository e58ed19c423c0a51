# A restored run got a first answer that had been forgotten

**Found by** a tester model, in two tries of two, on [the fix of 11.7](11.7-lost-past.md).

**Cause.** A restored cluster takes an operator's repeated orders before `accept-loss`, but not `forget`, since it may free nothing until then. `accept-loss` then starts the backup's submitted runs at once.

**Open.** No fix has been tried, and it has no test. A `drop` of those functions before `accept-loss` avoids it. A forgetting that only retires, and frees later, would end it.
