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

**Open.** `main` may still look into its own copy of a listed cache, which lacks what its calls loaded, so `known-G6-cache-seen` fails on that one probe.
A function can tell from `getIfPresent` whether a key is there, or read the statistics. A helper that is given a whole parameter and makes a coarse key of it is believed, and so is a value that depends on a parameter only through a branch.
