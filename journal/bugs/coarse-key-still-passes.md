# A cache key that is computed with loss still passes

**Open.** **Found by** a tester (a model) who was set on the fix of [4.3](4.3-trusted-cache.md). Commit ca269c89 has it too.

**How it shows.** `cache.get(days / 30, () -> days * 1.0)` gives a later run the value of an earlier one, with no error. So does a value that reaches the loader through a list.

**Cause,** as inferred and not traced. The check takes a key that is computed from a parameter to hold all of that parameter. That is a guess from the code's shape, of the kind that the other fixes removed.
A real fix would check at run time, for instance by keeping what the loader captured beside each entry.

**Test.** `KnownStaticStateBugsTest.aCacheKeyThatIsComputedWithLossIsRefused`.
