# A cancel lifts `atOnce`

**Found by** a reviewer (a model), and shown by a tester at 6d27e7b0.

**How it showed.** After a cancel, a server had over 30 queries at once from a door with `atOnce = 2`.

**Cause.** A door gives its permit back while it waits for a call, and queues for it again. A cancel wakes everybody in that queue without one. Only a body that had not begun was then stopped.

**Fix.** `Permit.stopIfAbandoned` stops a door's code after a call, before a branch's result is delivered, and before each lambda. Keeping abandoned bodies in the queue would also hold the limit, but a cancelled run would then go on querying.

**Cost.** A look at one field for each call and item.

**Test.** `AtOnceTest.bodiesThatWaitForAPermitAgainDoNotGoOnWhenTheirRunIsCancelled`. The two places for branches have no test of their own.
