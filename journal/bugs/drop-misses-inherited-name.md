# `drop` of an inherited name did nothing

**Open. Found by** a tester, which was a model. It printed "Dropped", and the old answer was served, in two runs of two.

**Cause,** by reading. Only the declaring class is matched, and nothing checks that a name matches any function.

**Test.** `KnownDropBugsTest`.
