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

**What that left.** No shape went into a first answer's key, and so none into its arguments, or into any `Ref` of a program that has such a function. Nor is one sent if only `main` or a library asks for the parallel stream.
The order of `Set.of` is still left out of the key, and `Arrays.asList` still loses the type of its array.

**Two more ways** were found by an independent tester (a model), too. A result that was saved before any function had a parallel stream lacks its tree's shape, because `usesParallelStreams` decides what a result holds and is in no identity.
Putting it there would run a whole program again for one new stream. And a descending view of a whole tree is copied as a range, which a stream does not cut at the root.

A refusal for first answers was weighed later, and not built. It would have to refuse every sorted set that is passed to such a function with a parallel stream, although most such streams count or collect and give one answer however they are cut.
Passing a list instead changes the key, so their saved answers would be out of reach.

**The last fixes.** First answers now get their arguments as other functions do, with a key that shows no shape. Shapes are sent if any code that the authors' classes lead to names a parallel stream, or is a large library (`reach/ParallelStreams`).
Reading those libraries would take about a second in each process, and their stored index cannot gain a field. That fact is in the identity of each ordinary function whose result could hold a container, so a program's first parallel stream or large library runs those again, once.
A tree's own descending view travels with the whole tree, and a result's `Arrays.asList` keeps the type of its array.

`Set.of("USD", "EUR")` and its copy could have opposite orders, so a caller that paired a function's array with its own set got the wrong currencies. Sending the order would have made `Set.of(a, b)` and `Set.of(b, a)` two calls.
The patched JDK now sorts the keys by their hash codes before it places them (`guard/runtime/FixedOrder`), so no key changed. That costs a sort and one more hash of each key.

**Tests.** Both of `ParallelStreamsTest`, and one each in `CopiedValuesTest` and `ContentTest`.

**Sorting a set of two went too far.** The JDK never hashes those, and the sort hashed any record or collection. By reading, the cost of a lattice of `record Node(int id, Set<Node> next)` then doubled with each level. A bean in such a record had its cached hash code filled early, which gave 1 for Java's 5.
Now only numbers, strings, dates, enums and shallow records of those are sorted. Any other pair travels with a trait that says which key came first (`form/Pairs`), so its two orders are two calls, as plain Java can tell them apart too.
That also ends the wrong order of two objects of an ordinary class. A `Ref` lacks the trait where an old first answer's key may hold its digest. `CopiedValuesTest` has the test.

**What stayed open then.** Keys that hash by identity have other hash codes in the copy. A client's JVM draws its order at each start, so that order cannot be in a key that must outlast the JVM, and without it one saved answer serves every order.
A refusal would stop every client that passes a `Map.of`. Objects of an ordinary class whose hash codes are equal are not sorted.

Plain Java has no one order here, since it draws another at each start. It does keep one order for one set, and a program can rely on that. For a client, or for keys that hash by identity, that cannot be kept together with saved results:
two runs pass equal sets in two orders, and the call is either found, with the first run's order, or not found, although most functions only look keys up or add them.
Telling those apart needs a record of whether a call and its callees went through the set, which outcomes do not have.

## Judged again

That argument does not hold for keys that hash by identity. A `HashSet` of them already has its order in the key, and a second call is better than a wrong answer.

**Fix.** If two keys hash alike, or a key has any part that hashes by identity, the parts travel in their order (`form/KeptOrder`). The patched JDK gives `SetN` and `MapN` a second table, which only their iterators read. Other sets keep their bytes.
A `Currency` hashed by identity, so each run would have made new calls for a `Map.of` of currencies. It now hashes by its code, as an enum does by its name.

A `Ref` carries the order on an upgraded cluster too. Release 0.1.0's name for it is made apart, in the released encoding. The next release used the current name only where it distrusted that encoding, and there a call that finds nothing is refused. This was reasoned, and not tried.

| Rejected | Fault |
| --- | --- |
| A linked stand-in, as for a `HashSet` | `Set.copyOf` in a record's constructor would hash it again. |
| A table that is filled in order, and searched from end to end | Each look-up would be linear. |
| Refusing such keys | Most functions only look them up, and are right today. |

**Tests.** `SetOrderTest`, which takes over the expected failure.

**Cost.** Keys other than strings, numbers, dates and enums are hashed and walked once more for each encoding. A set whose keys hash by identity is another call in each JVM, until their class has a `hashCode`.

**A client's order cannot be kept.** Two runs of one client pass `Set.of("USD", "EUR")` to `f`, and their JVMs, which are not patched, have drawn opposite orders.

1. The program and its values are the same, so the second run must get the first one's result. Otherwise no client that passes a `Map.of` could count on a saved result.
2. One result was computed in one order, so it disagrees with one of the two runs.
3. A refusal cannot single out the programs that pair such a result with their own traversal, since the client's traversals are not seen. Refusing each function that goes through the set would stop every sum over a `Map.of`, whose answer is one that plain Java gives.

Java's specification leaves that order unspecified, so the function sees an order that plain Java may give. The same holds for a set that a client receives, and for a first answer, whose key must outlast every JVM. `docs/values.md` states it.

## Tried across an upgrade

Commit 17e28782 saved first answers for twelve sets and maps, each passed in four ways: plainly, in a `Ref`, in a `Ref` in a list, and in a `Ref` that a function had made. This release found all 44 of the eleven that were a `Set.of` or a `Map.of`.

The twelfth was a `HashMap` of currencies, whose order is part of the key and was drawn in each process. That release itself gave it second answers in three of the ways. In the fourth a saved result had fixed the order, and the upgrade replaced that answer silently.
On an upgraded cluster, a call that finds nothing is now refused if it has a hash table whose keys lead to an enum, a currency or an identity hash code. Looking under every order would take a factorial number of look-ups.
The cost is that such a function needs `drop --allow-new`, although only 0.1.0 hashed enums by identity. `FirstAnswersTest` has the test.
