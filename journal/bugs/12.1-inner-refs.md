# A `Ref` inside a returned `Ref` was bumped unseen

**Found by** a tester, which was a model, beside [the fix of 12.1](12.1-bumped-ref.md).

**How it showed.** A client changed an array in a returned `Ref<List<Ref<double[]>>>`, passed the outer `Ref`, and got the old answer.

**Cause.** A copy has a seal only if it holds something mutable itself.

**Fix.** Passing a copy checks each `Ref` under it that this process has opened.

**Test.** `BumpedRefTest.inARefThatArrivedInsideOthers`.

**Cost.** Such a pass takes time in proportion to the inner `Ref`s. Functions skip that for plain copies, which are under the barrier.

Like `Ref`s in two results have [an entry of their own](like-refs-share-content.md).
