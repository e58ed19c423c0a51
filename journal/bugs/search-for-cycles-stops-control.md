# The search for cycles stopped the control leader

**Found by** [tracing analysts' calls](../a-small-calls-path.md) beside a night on separate machines.

**How it showed.** A small call spent 600 of its 1,531 ms in front of the control leader's thread. That stood still for 100 to 530 ms at a time, on a grid of 250 ms, and dealt none of the night's calls meanwhile.

**Cause.** Whenever a shard is a second behind, workers report a sample of their waits, and the leader keeps each for ten seconds. Four times a second it searched them all, copied them, and searched again across bundles.
Its rest was counted from the start of a search, at about what a wait cost to search, so it hardly rested. We had no profile of that thread. The grid and the place in the turn point to this search alone, and it takes as long by itself.

**Fix.** It searches from the waits that were reported since, and from as many of the others in turn, so that those expire (`Stalls`). Only a cycle sets off a whole search. With 3,000 new waits a second its longest turn fell from 79 to 1 ms.
On separate machines, all that a small call spends outside its worker then fell from about 640 to 40 ms.

**Cost.** Among more than 1,024 waiting calls, an old wait is dropped some seconds later, and its time in `status` can lag by as much.

**Test.** `StallsTest.aCrowdThatLastsIsSearchedInSlicesAndExpires`. `anOldWaitInACrowdStaysWhileItLeadsToAFreshOne` guards what slices might have broken, and passed before too.
