# A new stripe that was down during `forget --first-answers` lost the first answers saved since

**Found by** a tester (a model) of the operator's tools, at 17e28782. The fix of [1.9](1.9-first-answers-forgotten.md) caused it.

**How it showed.** New machines were stopped after catching up. First answers were freed, and 200 new ones saved. The machines came back in the middle of a plain `forget`. Once the stripe was in use, 95 of the 200 had other values.

A second find, `paused-copy-frees-named-content`, needed only plain forgetting. The copy still had a chunk at its first time, so the source's later copy of it lost as a duplicate. A later pass freed the old one, and large first answers failed for good.

**Cause.** A copy was sent only its source's latest marks, and cut only when the source had cut all that it retired. So it never heard of the freeing. Under the later ticket its old first answer still stood, and the new one lost to it.

**Fix.** The copy no longer works out from the marks what to cut. Each page begins by dropping whatever is older than the oldest batch that the source still has. That replaced the flag by which a copy said that it held retired results.

That made both of the tester's scripts right. Reading on showed a third schedule, with no time away at all: a source whose sweep was interrupted holds a chunk twice, and a copy kept only the older record.
The cause of all three was that a copy applied "the first value wins" to records that had already won elsewhere. Now it takes them all, and leaves out only an equal record of the same millisecond, which is all that resuming can repeat.

**Test.** `SlicesTest.aCopyHasBothRecordsOfWhatItsSourceHasKeptAndNotYetCut` and `SlicesTest.aCopyThatMissedTheFreeingOfAFirstAnswerTakesItsSuccessor`, which both failed before. The seeded test now also frees first answers and takes the copy down for a while, but its 60 runs did not meet this schedule.

**Cost.** One more batch is read for each page, on both sides.
