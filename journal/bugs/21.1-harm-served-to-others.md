# A contained failure was served where it did not apply

**Found by** testers, which were models.

**How it showed.** An overflow under a French locale was served to a British analyst, who got 6,990 for 17,700. A failure outlived the corrected resource if the supplier was a record. One user's `--call-limit 1s` skipped a trade for a user with no limit.

A full heap also outlived larger heaps, and a crash its corrected native library.

**Cause.** A failure has no stamp, so it was kept under whatever the containing worker had read. Its key lacked the run's limit, and its parents' identities covered resources only for lambdas.

**Fix.** [A footnote](../proving-a-harm.md#for-whom-it-holds) on the failure and its parents. The search for suppliers in identities is gone. A harm above a first answer now ends with any `forget --first-answers`. The key has the edition, so older failures are tried again.

**Cost.** Callers with other settings each prove a harm again.

**Tests.** `ContainProofTest`: `aKeptHarmAndItsParentsHoldOnlyForTheSameSettingsAndResources` and `aRunsLimitBindsNoOtherRunNotEvenThroughAFirstAnswer`. `ContainedHeapTest.itIsTriedAgainOnceTheWorkersHaveLargerHeaps`, and `NativeLibrariesTest.aContainedCrashEndsWithTheLibraryThatHasCausedIt`.
