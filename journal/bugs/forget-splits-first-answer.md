# `forget --first-answers` left two answers for one call

**Found by** a tester, which was a model. With an age between the first runs of two builds, one got 200 and the other 100, in two runs of two.

**Cause.** The lasting record was freed, and the younger `ENTRY` record stayed. It is [bug 11.5](11.5-second-answers.md) with no restore, and has its fix.

**Test.** `DependantsTest.aNewerParentDoesNotOutlastAChildThatWouldNowDiffer`, in which a second build asks later.
