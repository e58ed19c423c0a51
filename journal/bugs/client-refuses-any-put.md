# A client could use no static cache if its code had a `put`

**Found by** a tester (a model) who was set on [the check of shared caches](coarse-key-still-passes.md).

**How it showed.** The field "leads to a ManualCache that cannot be compared", though the cache was empty.

**Cause.** Such a cache's entries are compared with a worker's. The worker copied them through the cache's own methods, which refuse a look at the entries. Our tests of that comparison expected only refusals, and so passed.

**Fix.** The worker gives the entries that initializers put there, from its ledger. What calls have loaded since does not count.

**What failed.** The two sides first copied the entries in different ways, and a hash table's size is part of its digest.

**Test.** `KeptValuesIT.aClientMayCallAFunctionThatPutsInACache`. Only the tester's script was seen to fail before the fix.

**Open.** A client that has itself loaded entries into such a cache is refused, since they cannot be told from settings. `KeptValuesIT` shows it.
