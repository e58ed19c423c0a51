# A loss in an old stripe, while new ones copy, came back

**Found by** a tester (a model) who was set on the fix of [1.6](1.6-dangling-content.md). Commit ca269c89 has it too.

**How it showed.** An old shard was emptied and mended between the steps of gaining stripes. Afterwards 43 of 200 answers that were received since the loss changed back, and a large result failed for want of its content.

**Cause.** A copy took its source's log to only grow. It kept what the source had lost, and the source's newer values lost to that.

**Fix.** A store records when its latest mending ended. A shard that has lost data cannot serve before that, so the time names one unbroken history. A copy whose source has another time is emptied by an entry in its own log, and begins again.
`Filler` also forgets its position after any failed step, since that may point into a log that is gone.

**Choices.**

- The first idea was to count mendings. A count repeats when the same backup is restored twice, and so does the mending's ticket. The majority's clock does not.
- Emptying a copy is dangerous if it can race with putting that copy in use. So the time changes when a mending ends, and not when the doubt begins. A copy is complete only once its source has the new number of stripes, and such a source cannot be mended until the copy is in use.
- Any mending restarts all copies, also those whose own source lost nothing. Telling them apart would have been one more guess.

**What the test found besides.** The refusal of a copy that is in doubt by itself also met copies that had only mirrored their source's doubt, and told the operator to empty sound folders. It now waits until the source is out of doubt.

**Test.** `SlicesTest.theCopyKeepsNothingThatItsSourceHasLost` restores the source to random points while it saves, forgets and is copied. Without the fix, 20 of its 30 seeds failed. The tester's script now reports no changed answer.

**Cost.** The manifest is format 6, with eight more bytes, and the protocol between coordinators is 7. After a loss, the copy is made twice.
