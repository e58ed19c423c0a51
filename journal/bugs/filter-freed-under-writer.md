# A filter's memory was freed while the store's writer searched it

**Found by** CI, which refused a landing: `ResultStoreTest.forgettingFreesTheDiskOfTheLogAndOfTheIndex` threw `IllegalStateException: Already closed` while it filled a store.

**How it showed.** Once a store's filters outgrew their budget, an `apply` could fail by chance, and with it that copy of the store until it was opened again. No answer was wrong, since Java checks each access to a closed arena. Ninety-two runs of the test passed. Its fill alone, in a folder in memory and with several copies on a few cores, failed 3 times in 470.

**Cause.** The merging thread drops a filter with `Guard.swap` and then frees it. `swap` waited for readers only, as its callers were meant to be writers. But `FilterBudget` called it as neither, and the applying thread searches the filters as a writer, without the readers' lock. Loading a filter published it to that thread without a lock too.

**Fix.** `swap` takes the writers' lock itself, so no caller can leave it out. The two calls in `RunFilter` were the only ones that did.

**Test.** `FilterBudgetTest.aFilterKeepsItsMemoryWhileTheWriterMayBeSearchingIt` saw the filter dropped under a writer, every time.

**Cost.** Loading or dropping a filter waits for the apply or checkpoint that is under way, as installing a run always has.

**Checked again.** With the lock taken out of `swap`, the test failed 3 times of 3. A review asked for Error Prone's `@GuardedBy`, which was not added. It names one lock for each member, whereas the log and the index
are read under either of two, and both are private to `Guard`. This is from reading, and the annotation was not tried.
