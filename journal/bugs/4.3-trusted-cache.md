# 4.3 A trusted cache was seen, raced, or keyed too coarsely

**Found by** our own journal (G5, G6 and G7), and shown by `known/known-G5-coarse-key`, `known-G6-cache-seen` and `known-G7-unlocked-map`.

**How it showed.** A cache keyed by `market.currency()` served another run's shock. `containsKey` and `toString` showed a worker's entries. Four slots corrupted a library's unlocked `TreeMap`.

**Cause.** Any part of a parameter counted as all of it. Looks were caught at the call, by a list of names that lacked these, and not at all when the JDK made the call. Any library's `put` passed.

**Fix.** The cases use a made-up library, so [4.2](4.2-trust-by-name.md) alone has their writes refused. That would have hidden the same faults with Guava and Caffeine, which are fixed too:

- `Sources` follows a stored value back, and stops at what the key is made of. If it still reaches a parameter, the store is refused. A getter or a field does not stand for its whole object.
- The check for a look now lies in the cache's own methods, so it also catches a copy, a string concatenation and a method reference.
- The listed methods that fill a table with no lock, such as Commons Math's `getRule`, are made synchronized.

**Tests.** `keyIsOnePartOfAParameter`, `whetherACacheHasAKey`, `cachePrinted` and `cacheCopied` in `BarrierTest` were all missed at ca269c89. No test races the synchronized methods.

**Cost.** `cache.get(trade.id(), () -> price(trade))` is refused, since nothing shows that the id decides the trade. `@Cache` on the field allows it.

**The second fix.** `Sources` and its cost are gone, and [a check at run time](coarse-key-still-passes.md) replaces them. A function that misses a key and does not store it is refused, since plain Java might have found it.
So is `main`, if it misses a key or asks for the size or the entries after a call that can use that cache. `SharedCachesTest.mainMayLookIntoACacheOnlyUntilItsCallsHaveUsedIt` printed a size of 0 for 1 before that.
[A later fix](cache-misses-judged-wrongly.md) lets through a method that checks and then puts. A cache's `stats()` are not checked.

**Cases that cannot tell a correct fix.** The controls of `known-G2`, `G3`, `G5`, `G6`, `G7` and `G8` demand an answer from an unknown library's write, which is refused by design. Their replacements list that field in `META-INF/knotwork/caches`,
in the control only. `G6` and `G8` also expected a later probe to see a write that had been refused, so there the write and the look are one probe. The replacements need a second check.
