# Forks in `main` fill a heap that the same map fits

**Found by** a tester, which was a model, and which had read [the fix for maps](helpers-overshoot-the-heap.md).

**How it showed.** 100 forks, each of which passed a new array of 4 MB, filled a heap of 256 MB.

**A wrong guess** was that each fork has its own `HelperRoom`. But `main` runs a fork's lambda itself.

**Cause.** A `Fork` kept its call's argument objects for as long as the program kept it.

**Fix.** It lets go of them as the call is sent. The client's window already paced the sending.

**Test.** `ClientMemoryTest.forksInMainThatEachPassALargeCopyFitASmallHeap`.

**Open.** A fork still keeps the encoding of its arguments, which the run's record needs at the join. That is a digest if it is over 256 KB, and otherwise all of it (`KnownClientBugsTest`).
