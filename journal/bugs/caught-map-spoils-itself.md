# A function that used a cache failed whenever its `map` threw

**Found by** a tester (a model) of the core, at 17e28782. The fix of [2.2](2.2-stop-changes-another-call.md) caused it.

**How it showed.** A function read a `@Cache`, mapped over four trades of which the first threw, and caught that. Plain Java gave 42. The cluster said that it "was begun 11 times".

**Cause.** The later items were withdrawn, which disturbs them. Both notes, the disturbance and the use of a cache, were kept for the whole attempt, so the parent's use and the items' disturbance together spoiled the copy. The same happened in each new one.

**Fix.** A tried item keeps both notes for itself, and its parent is disturbed only if it needs that item. If an item did use a cache, the copy is spoiled once, and [the lesson outlasts it](half-made-caches.md).

**Test.** `HalfMadeCachesTest.aFunctionThatUsesACacheMayCatchWhatItsMapThrows`, which also counts the starts. Both its cases ended in the error before.

**Cost.** None.
