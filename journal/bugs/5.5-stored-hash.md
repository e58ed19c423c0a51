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

**A third fix.** A number that other code made from a hash code, by a shift or a remainder, was not noticed, and nor was an enum's. `HashUse` now also reads the methods that give a number to the class's constructors, factories, setters or fields,
in all the authors' classes and in the class's own package (`library/Mentions`). Such a class is then measured like any other. All its objects are, so one whose number came from elsewhere is [needlessly refused](statistics-refused.md) if a part hashes by identity.
`CopiedValuesTest` has the test, which grew from the expected failure.

**That fix was too wide.** A second model's `new Job(model, Objects.hash(id, 3))` was refused because the model had no `hashCode`. By reading, the measure also changed bytes that commit 17e28782 had put in first answers' keys.
`HashedTypes` now finds the declared types of what the other code hashed. The sender refuses the object only if it has a part of such a type whose copy hashes otherwise, and nothing is added to its encoding. `CopiedValuesTest` has the case.
A hashed collection or `Object` still stands for every part.

**What that left.** A number that is passed beside its object, or that reaches it through a collection or a helper's parameter, or that other code has made from a part of one of its parts.

No check of the value can close this. `f(trade, n)` has the same bytes whether `n` came from the hash code or is a price that happens to equal it, and the copy must change the first and keep the second. Three ways are left, and each breaks a promise:

| Way | Why not |
| --- | --- |
| Give the copy its original's identity hash code | That code would be in the key, so no call with such an object would be found in a later run. |
| Refuse every object whose hash code was ever taken | Each `HashMap` takes it. Counting only the authors' own calls still refuses a program that shards or logs by it, and cannot be done in an unwoven client. |
| Follow every number from its source | It needs a shadow for every `int` in the program, its libraries and the JDK, again in unwoven clients too. |

**A fourth fix.** All three ways look at the number. But the difference is only seen where the hash code is taken a second time, and of any two takings in different processes, at least one is in a function. Functions are always woven, whoever calls them.
So the authors' code in a function is refused when it takes an identity hash code (`weave/HashChecks`, `form/IdentityHashes`). How the number travels no longer matters, and no key changed.
The check covers `hashCode()`, `System.identityHashCode`, the static helpers such as `Objects.hash`, and references to the first two and to `Objects.hashCode`. For a record or a class with a `hashCode` of its own, it asks whether a copy hashes otherwise.

| Weighed | Verdict |
| --- | --- |
| Refuse only if the sender took the hash code too | That fact would be in the key, so a call would get another key once anybody had hashed its argument. A client cannot know it. |
| Refuse only objects that have been copied | Each decoded object would need a weak entry, and each result a search for the objects that were hashed. |
| Refuse whoever made the object | Built. A function that orders locks or shards by identity is refused needlessly, and is told what to hash instead. |

`HashedTypes` stays, since it covers a library that reads the number, and a client's enums. By reading, a string or a number costs one look-up of its class at each taking, and an object that holds an enum or hashes by identity costs a copy. Neither was timed.
`UnlikeCopiesTest` has seven refusals, one of which is the former expected failure, and a control with tables and seeds.

**What cannot be refused.** A library's hash table takes identity hash codes by the very call with which a library would make a number to pass on. So does a `hashCode` that a `HashMap` calls, or a constructor that prepares one. Refusing those refuses every table of plain objects, and telling the two apart is the third way above.
A function's hash code of an enum is the same on every worker and under `run`, and is a common seed. Only a client's differs, and nothing sees the client take it. The manual says so in one place.
