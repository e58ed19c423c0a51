# A declared hash table came out of JSON in another order

**Found by** a tester (a model).

**How it showed.** `use(make())` went through a `HashMap` of three currencies as GBP, EUR, USD, where Java and the printed JSON have EUR, GBP, USD. A `TreeMap` of decimals that was declared as a `Map` no longer found 1.50 under 1.5.

**Cause.** The reader filled the table by `putAll`, which gives three entries 4 buckets where `put` gives 16, and never looked at the order. The sorted map was written as any other map.

**Fix.** A `HashMap`, a `HashSet` or a `ConcurrentHashMap` is filled one entry at a time. If its order is then not the JSON's, a linked subclass stands in, or for the last one a table of another size.
A sorted map or set names its class if a key is a `BigDecimal`, or one of the program's own that is not an enum or a text, since those may compare as equal without being so.

**Also found.** A table's size is in a call's key, and ca269c89 filled tables by `put`. So `putAll` had given a function with `acceptFirstAnswer` a new key for the same JSON. That is known from reading, and filling by `put` undoes it.

**Tests.** `JsonBehaviourTest.aDeclaredHashTableKeepsItsOrder` and `aSortedMapStillFindsWhatOnlyComparesAsEqual` both failed without the fix.

**Cost.** Such a sorted map prints as `["java.util.TreeMap", ...]`. A `HashMap` that is written by hand has the order in which it was written.

**Open.** A function that can reach a first answer gets no stand-in, so that it keeps its key. Since [a later fix](json-compared-identities.md) it is refused a printed table that would change its order. A `ConcurrentHashMap` whose order no size gives, as with enum keys, has its own.
