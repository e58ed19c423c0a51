# A client's unanswered calls kept large arguments that nothing counted

**Found by** an independent tester (a model).

**How it showed.** A map in `main` passed each of 200 calls its own copy of a 4 MB array, and a heap of 384 MB filled.

**Cause.** A call keeps the caller's objects until its answer comes, since the result may hold them. The window counted only the digest that is sent.

**Fix.** Arguments know their encoded length, with the content that they are the first to name, and the window counts that. Calls may share those objects, so it shuts for them only while half the heap is really in use.

**Tests.** `ClientMemoryTest.aMapInMainThatPassesEachCallALargeCopyFitsASmallHeap`.

**Cost.** A few additions for each call.
