# A cache whose key holds all that its value needs is refused

**Found by** a tester (a model) who was set on the fix of [4.3](4.3-trusted-cache.md), which caused it.

**How it shows.** `RATES.get(p.currency(), key -> rate(p.currency()))` is refused.

**Cause.** The check sees that the loader captures `p`, and not that it reads only the part that is the key. It is the other side of [coarse-key-still-passes](coarse-key-still-passes.md).

**Fix.** The search is gone, and that entry describes the check at run time which replaces it. `get(trade.id(), () -> price(trade))` works again too.

**Test.** The probe `loaderReadsOnlyItsKey` of `BarrierTest` printed `[refused, refused]` before the fix. `SharedCachesTest.ordinaryUsesGivePlainJavasAnswers` has it on a cluster.

**Cost.** Such a loader runs once in each call. If `main` itself runs one, that still counts as a change to static state, since it could be preloading a value that workers lack.
