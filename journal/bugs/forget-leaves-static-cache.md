# A worker's `@Cache` outlasted `forget`

**Open. Found by** a tester, which was a model. A new call saved a forgotten random result, and disagreed with its callee for good, in two runs of two.

**Cause,** by reading. Workers keep the loaded program and its static fields. They should load it afresh when results are retired.

**Test.** `KnownDropBugsTest`.
