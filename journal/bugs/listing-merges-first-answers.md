# Listing a cache gave one call's first answer to another

**Found by** reading [the journal](edit-loses-first-answer.md). Two calls differed only in a field, and had an answer each. Once the field was listed as a cache, both got the one that was asked for first.

**Cause.** `Relay` found each call's own answer, offered it to the key that they now share, and returned what that key held.

**Fix.** It returns what it found. A call that had no answer still gets the shared one.

**Test.** `OneFirstAnswerTest.callsThatDifferedInANewlyListedCacheEachKeepTheirOwn`.
