# A cache whose key holds all that its value needs is refused

**Open.** **Found by** a tester (a model) who was set on the fix of [4.3](4.3-trusted-cache.md), which caused it.

**How it shows.** `RATES.get(p.currency(), key -> rate(p.currency()))` is refused.

**Cause.** The check sees that the loader captures `p`, and not that it reads only the part that is the key. It is the other side of [coarse-key-still-passes](coarse-key-still-passes.md).

**Test.** `KnownStaticStateBugsTest.aCacheKeyThatHoldsAllItsValueNeedsIsAccepted`.
