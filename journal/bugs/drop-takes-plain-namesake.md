# `drop` ended a first answer that called only a plain overload

**Open. Found by** a tester, which was a model. After `drop Curve.parse`, a first answer of 100 became 200, in two runs of two.

**Cause,** by reading. `Salts.applies` matches every reached method by name, and not only functions. Narrowing that would change the keys of answers saved since such a drop, so it needs a new kind of salt.

**Test.** `KnownDropBugsTest`.
