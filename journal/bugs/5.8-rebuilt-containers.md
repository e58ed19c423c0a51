# 5.8: A container or a lambda was rebuilt as another

**Found by** independent testers, which were models, at ca269c89. Our own journal had part of it as G18.

**How it showed.** A view of a case-blind Guava map became case-sensitive. A set whose element had been changed came back sorted. A `HashSet` grew at another size, a `Vector` lost its capacity, and a key set lost its map.
A library's `Math::abs` arrived as its `Number::doubleValue`.

**Cause.** Each was rebuilt from less than decides its behaviour. A lambda was matched with the first place whose target its class mentions, and it also mentions the methods for boxing.

**Fix.** Guava's views that may have a comparator are copied by their fields. A hash table that cannot find its own key is refused by the sender, and a sorted one that comes out in another order by the receiver.
A threshold that the load factor does not give, and a `Vector`'s capacity, are carried (`form/Capacities`). A `ConcurrentHashMap`'s key set is written with its map. The methods for boxing count as a lambda's target only if nothing else fits, and a lambda that still fits two targets is refused.

**Tests.** The rows under "Containers and lambdas" in `copies.txt`, and two more load factors in `RoundTripTest.aHashTableGoesOnBehavingLikeTheOriginal`.

**Cost.** One lookup for each key that is no string, number or the like, whenever a hash table is encoded.

**Still open.** A parallel stream over a copied tree, or over a map's values, is cut at other places (`values/parallel-split`). That needs the tree's shape in the encoding, and there was no time to try it.
The order of `Set.of` is still left out of the key, and `Arrays.asList` still loses the type of its array.
