# Forks in `main` fill a heap that the same map fits

**Found by** a tester, which was a model, and which had read [the fix for maps](helpers-overshoot-the-heap.md).

**How it showed.** 100 forks, each of which passed a new array of 4 MB, filled a heap of 256 MB.

**Cause.** Each fork has its own `HelperRoom`, which always lets its only item in.

**Open, and not tried.** One room for all forks would have to let in the fork that is being joined.

**Test.** `KnownClientBugsTest.forksInMainThatEachPassALargeCopyFitASmallHeap`.
