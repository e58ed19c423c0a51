# A loss in an old stripe, while new ones copy, comes back

**Open.** **Found by** a tester (a model) who was set on the fix of [1.6](1.6-dangling-content.md). Commit ca269c89 has it too.

**How it shows.** An old shard is emptied and mended between the steps of gaining stripes. Afterwards 43 of 200 answers that were received since the loss change back, and a large result fails for want of its content.

**Cause.** A copy takes its source's log to only grow. It keeps what the source has lost, and the source's newer values lose to that.

**A fix to try.** A store could count its mendings, and a copy start afresh when that count changes. The ticket alone will not do, since a later forgetting replaces it.

**Test.** `KnownStoreBugsTest.aNewStripeDoesNotKeepAnAnswerThatItsSourceHasLostAndReplaced` has the stores' part of it.
