# A client's change to a memoized value was not noticed

**Found by** a tester (a model).

**How it showed.** A client changed the map that a memoized supplier, a Vavr `Lazy` or a loading cache had given it. The call gave 0.04 for 0.07.

**Cause.** A listed cache may be filled in one process and empty in another, so the comparison passed over it, and over all that it held. Under `run` the barrier watches those objects, but a client has none.

**Fix.** For suppliers with no key, the fingerprint says which ones the caller has filled, and has a digest of their values. The worker fills the same ones and compares (`Memos`).

**Test.** `KeptValuesIT.aClientMayFillAMemoizedSupplierButNotChangeItsValue`. Its run before the fix had a fault of its own, so only its sibling for [defaults](default-kept-in-listed-cache.md) was seen to fail. The tester's script now has both suppliers refused.

**Cost.** A worker runs such a supplier even for a saved result. One whose value differs in every process is refused, as such a constant is.

**Loading caches.** The same cure now serves a `LoadingCache` of Guava or Caffeine in one of the program's own fields. The client names the keys whose values could change, and the worker loads them and compares (`LoadedEntries`).
Entries with immutable values cost nothing. Running the loader again in the client would have needed no keys, but would repeat its effects there. Refusing every changeable value would refuse any client that has warmed a cache.
The known-bug test for this had always got 4. It is now `KeptValuesIT.aClientMayWarmALoadingCacheButNotChangeItsValues`.

**Cost.** Each worker loads those entries before its first call, needed or not. A `map` whose consumer warms the cache repeats a call for each new entry.

**The rest is refused.** A cache with no loader of its own cannot be filled from a key. Nor can keys that can change, keys beyond 8 KB of a call's name, caches behind a supplier, or the memoized functions of Vavr and Commons Lang.
A call is now refused if such a cache has a changeable value in the client, or any value if the client may have loaded it otherwise. In an [unforeseen](../unforeseen-reads.md) field, that or a filled supplier counts once the field is really read.
`aClientsChangeToAValueInACacheWithNoLoaderIsNoticed` printed 4 before. `aClientsEntriesAreComparedOrRefusedWhereverTheyLie` was written after the fix, and the two memoized functions have no test.
A client that has only warmed such a cache is refused too.

**Interners.** Guava's `Interner` holds the program's objects, so it now counts as such a cache. A call is refused if the client's has one that can change (`anInternerMayHoldOnlyWhatIsTheSameInEveryProcess`).
A memoized function was also tried with the real Vavr: a warmed one passed, and a changed value was refused.

**A library's own tables.** The objects that a listed library makes and keeps for itself, such as Jackson's serializers or FreeMarker's templates, were still passed over. Each of these ways to notice a change fails:

| Way | Why not |
| --- | --- |
| See the write. | A client is the user's own JVM, with no barrier. |
| Compare with an earlier state. | The change can come before Knotwork's first instruction runs, as in the test. |
| Compare with a worker's. | The worker's table is empty, and only each library's private code can fill it from a key. |
| Refuse a table that holds something changeable. | That is every client which has used Jackson once. |

A list of the methods that hand such objects out would refuse ordinary custom serializers, which call the same ones.

Two facts together are sharp enough, though. `LibraryTables` walks the listed caches in the client at each call, and so knows the classes of the objects that they really hold. The call is refused if the authors' code can change an object of such a class from outside it:
it assigns a field, takes an array or a container from one of the program's own classes, calls a method of its own that does, or calls a library's setter. A custom serializer that only Jackson drives passes, whatever it does to itself.
Comparing with a fresh object was rejected, since it runs a constructor that Java would not, and a contextual deserializer differs from a fresh one by design.

The known-bug test is now an ordinary one. `soIsOneByALibrarysSetter` and `aClientMayUseASerializerOfItsOwnThatItLeavesAlone` are new.

**Cost.** A client walks those tables at each call, which was not timed. It is refused even if its code changed another object of that class.

**What has no fix.** A client can still change such an object by reflection, through a collection that a library hands out, or through library code that is no setter. Take two clients, of which one has made such a change before its first use of Knotwork.
No barrier can have seen it, since a client needs no agent. The heap holds no earlier state, and the table cannot be rebuilt, since its entries depend on the order of uses that left no record. So Knotwork can tell the two apart only by their code.
Whether arbitrary code writes to a given object cannot be decided, and the only safe answer for code that uses reflection or a library is yes, which refuses every client that has used Jackson. The manual therefore states this as a rule for clients.
