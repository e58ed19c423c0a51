# 5.5: A stored hash code did not fit the copy

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** A library's hash table found none of its keys, and a key that kept its hash code was not found in a map. The keys hashed by identity, or were enums that a client and a worker hash differently.
A multiset in a cycle was built while its element's id was still 0.

**Cause.** Only a `Set` or a `Map` was checked, and only for its keys. A stored hash code was noticed only in an `int` that a constructor took itself.

**Fix.** Giving each copy its original's identity hash code was rejected, since that code would be in the key and no call would be found again. So the copy is checked (`form/StoredHashes`).
`fields/HashUse` follows hash codes through a class's methods, its helpers and its nest, and finds the classes and records that store one or place something by one. The sender measures such an object, and the receiver measures the copy.
A table is asked how many of the objects in it its own `contains` methods find. That does not refuse a table whose values alone hash by identity, as a rule about its parts would. Of any other object, the hash codes of its parts are compared.

Numbers and strings are now filled before an object's other fields. A collection that a hook built in a cycle is checked at the end, and a codec is never given an unfinished object.

**What failed.** Records were forgotten at first, and `clients/client-enum-hash` showed it.

**Tests.** The rows under "Stored hash codes" in `copies.txt`.

**Cost.** Such values are refused, not repaired. A library's table costs one lookup on each side for each object in it that is no string or number.

**A second fix.** A hash code that code outside the class's nest took, and passed to its constructor, was not noticed. The sender now looks at the object itself, and refuses it if one of its numbers is the identity hash code of one of its parts.
Two rows of `copies.txt` got no error before. The cost is a look at the parts of each object that has both an `int` or a `long` and a field that may hash by identity.

**Still open.** A number that such code has made from a hash code, by a shift or a sum, cannot be told from any other, and nor is an enum's hash code noticed in this way. `KnownProgramBugsTest` now shows that with a shifted one.
Measuring every class that any code gives a hash code would bring back [needless refusals](statistics-refused.md).

No check of the value can close this. `new Entry(trade, n)` has the same fields whether `n` came from the hash code or from a price that happens to equal it, and the copy must change the first and keep the second. Only following every number from its source would tell.
