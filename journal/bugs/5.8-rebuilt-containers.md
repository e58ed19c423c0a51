# 5.8: A container or a lambda was rebuilt as another

**Found by** independent testers, which were models, at ca269c89. Our own journal had part of it as G18.

**How it showed.** A view of a case-blind Guava map became case-sensitive. A set whose element had been changed came back sorted. A `HashSet` grew at another size, a `Vector` lost its capacity, and a key set lost its map.
A library's `Math::abs` arrived as its `Number::doubleValue`.

**Cause.** Each was rebuilt from less than decides its behaviour. A lambda was matched with the first place whose target its class mentions, and it also mentions the methods for boxing.

**Fix.** Guava's views that may have a comparator are copied by their fields. A hash table that cannot find its own key is refused by the sender, and a sorted one that comes out in another order by the receiver.
A threshold that the load factor does not give, and a `Vector`'s capacity, are carried (`form/Capacities`). A `ConcurrentHashMap`'s key set is written with its map. The methods for boxing count as a lambda's target only if nothing else fits, and a lambda that still fits two targets is refused.

**Tests.** The rows under "Containers and lambdas" in `copies.txt`, and two more load factors in `RoundTripTest.aHashTableGoesOnBehavingLikeTheOriginal`.

**Cost.** One lookup for each key that is no string, number or the like, whenever a hash table is encoded.

**Parallel streams, fixed later** (`values/parallel-split`). A stream cuts a tree at its root, and a hash map's values at its middle bucket, and a copy had another root and other buckets. Sending the shape had been put off, since equal sorted maps that were filled in another order would become different calls.
`SplitPoints` now sends it only in a program whose functions call `parallel` or `parallelStream`, where such maps really do differ. It covers arguments, results and `Ref`s, and costs a byte for each node or bucket there. The copy's nodes are linked and coloured as the original's were.
`ParallelStreamsTest` compares the cuts with plain Java's. Its first case failed as an expected failure.

**Still open.** No shape goes into a first answer's key, and so none into its arguments, or into any `Ref` of a program that has such a function. Nor is one sent if only `main` or a library asks for the parallel stream.
The order of `Set.of` is still left out of the key, and `Arrays.asList` still loses the type of its array.

**Two more ways** were found by an independent tester (a model), and are open, with no test of their own. A result that was saved before any function had a parallel stream lacks its tree's shape, because `usesParallelStreams` decides what a result holds and is in no identity.
Putting it there would run a whole program again for one new stream. And a descending view of a whole tree is copied as a range, which a stream does not cut at the root.

A refusal for first answers was weighed later, and not built. It would have to refuse every sorted set that is passed to such a function with a parallel stream, although most such streams count or collect and give one answer however they are cut.
Passing a list instead changes the key, so their saved answers would be out of reach.
