# A `Ref` inside a returned `Ref` was bumped unseen

**Found by** a tester, which was a model, beside [the fix of 12.1](12.1-bumped-ref.md).

**How it showed.** A client changed an array in a returned `Ref<List<Ref<double[]>>>`, passed the outer `Ref`, and got the old answer.

**Cause.** A copy has a seal only if it holds something mutable itself.

**Fix.** Passing a copy checks each `Ref` under it that this process has opened.

**Test.** `BumpedRefTest.inARefThatArrivedInsideOthers`.

**Cost.** Such a pass takes time in proportion to the inner `Ref`s. Functions skip that for plain copies, which are under the barrier.

**Still open: like `Ref`s in two results share one content** (`like-refs-share-content`). A client that changes one sees the change in the other, and is refused only once it passes either. Two fixes were weighed, and neither was built. A copy for each result would hold a large content once for each call that returns it, and `RefsMet` takes plain copies with one digest for one, so it would cut ties or change keys. A comparison at each `get` makes a loop over `ref.get()[i]` quadratic, and misses two arrays that were both taken before the change.
