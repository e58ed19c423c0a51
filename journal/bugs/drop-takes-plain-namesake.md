# `drop` ended a first answer that called only a plain overload

**Found by** a tester, which was a model. After `drop Curve.parse`, a first answer of 100 became 200, in two runs of two.

**Cause.** A drop matched every reached method by name, and not only functions.

**Fix.** Narrowing that would have changed the keys of answers saved since such a drop. So it is one of the rules of [a new kind of salt](11.6-dependants.md).

**Test.** `DependantsTest.aDropEndsOnlyTheFirstAnswersThatSurelyCalledTheFunction`.
