# An exception or a view from a map leads to a copy of what was captured

**Found by** an independent tester, which was a model, after the first fixes of this round.

**How it showed.** With over 512 bytes captured, `book.remove(breach.position)` was false, and a returned view did not follow its list.

**Cause.** Large captures are stored apart, and a call is repeated whole if its result may hold one of their objects. An exception skipped that test, and a view arrives without what it viewed.

**Fix.** A call that throws is repeated whole, after the rest are withdrawn. So is one whose result has a partial view, or a list as long as a captured array.

**Test.** `ClusterMapTest.exceptionsAndViewsLeadBackToALargeCapturedValue` printed `-1` and `0 0` for `2` and `9 8`.

**Cost.** Such lambdas run twice. Those that were already under way are repeated one at a time.
