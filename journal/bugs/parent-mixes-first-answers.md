# A parent carried one user's answer to another

**Found by** a tester, which was a model.

**How it showed.** London had a first answer of 4.25, stamped with its zone. Tokyo's `coupon`, which is 100 times that function, was sent to a derived key and got 9.5. London then printed 4.25 and a coupon of 950.

**Cause.** A program took on the entries of a stamp only if it agreed with them. Tokyo's had read nothing itself, so its `coupon` had no stamp, although the zone had chosen which answer it got.

**Fix.** The entries count whether they agree or not.

**Test.** `MachineInputsTest.aParentIsNotSharedWithOneWhoGetsAnotherAnswerFromItsCallee` printed `false` before.

**Cost.** Such a parent is computed once for each zone, as its callee is. Parents that were saved without the stamp stay, if they are first answers themselves.
