# The helpers of a map in `main` filled the heap, and the run survived only by luck

**Found by** CI, where `ClientMemoryTest.aMapInMainThatPassesEachCallALargeCopyFitsASmallHeap` failed once after many passes.

**How it showed.** `main` died of an `OutOfMemoryError`, after 199 requests for 100 calls. That count was the clue: the heap had filled once before, the map had stopped the item that got the error, and it had tried all later items again. With `-XX:+ExitOnOutOfMemoryError`, 32 processors and a lambda that computes for some milliseconds before it makes its array, the heap filled in three runs of three. So [the first fix](14.7-bumped-copies-fill-heap.md) had never kept the heap from filling, and the second try usually hid that.

**Cause.** There were two. A helper was started while the heap was under half full, but the helpers that were already running had not yet made their arrays or encoded them, so up to one for each core came on top. And a helper whose call had been sent took its next item with no check, although the call kept the last item's array.

**Options.**

- Catching the error in more places was dropped. Any thread can get it, the connection's too.
- Reckoning an item's size from the heap's growth was dropped. Garbage inflates it, and a collection makes it negative.
- Ending a helper that finds no room, and starting one when an item waits, was written and dropped. The new thread would inherit what that item had put in its thread-locals.
- Keeping 32 MB for each busy item held for arrays of 4 MB in nine runs of nine. Arrays of 20 MB still filled a heap of 1 GB in one run of three, before any item had shown its size.

**Fix.** A helper is started as before, and waits in `HelperRoom` before it takes an item. It waits again after each item whose call keeps objects. Room is kept for every item that has neither ended nor begun to wait, up to one for each core: 32 MB, or twice the largest arguments so far. Until an item of the map has shown its size, that is an eighth of the heap, which halves every 100 ms.

**Test.** `ClientMemoryTest.itemsInMainThatMakeLargeCopiesAtOnceNeverFillASmallHeap`, which ends the JVM at the first such error.

**Cost.** On 32 cores with a heap under 2 GB, fewer lambdas compute at once: about 7 with 256 MB. A map whose first lambdas compute for long takes up to 0.3 s to reach all cores.
