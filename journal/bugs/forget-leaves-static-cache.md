# A worker's `@Cache` outlasted `forget`

**Found by** a tester, which was a model. A new call saved a forgotten random result, and disagreed with its callee for good, in two runs of two.

**Cause.** Workers kept the loaded program and its static fields.

**Fix.** [The time of the cut](11.6-dependants.md) is part of the bundle of a program that passes on draws, so later calls run in a new copy. A result whose call has used a cache counts as made from all that its copy has been given.

**Test.** `DependantsTest.noCacheOnAWorkerServesAForgottenResult`.
