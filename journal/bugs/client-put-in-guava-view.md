# A client's `put` into a field that holds a cache's view was not noticed

**Found by** a tester (a model). It is a hole in [the fix for `asMap()`](client-guava-cache-asmap.md), which that entry had called an exception to a guess.

**How it showed.** `static final Map<String, Double> RATES = CacheBuilder...build().asMap()`. The client put 0.05, and the function computed 0.02.

**Cause.** Entries were compared only if some call of `put` or `asMap` named a class of the cache. Here the object is Guava's map, `asMap` is called on another class, and `put` on `java.util.Map`.

**Fix.** The entries of a cache that is reached as a map are always compared. No search of the code is made, since anything can fill a map.

**Test.** `KeptValuesIT.whatAClientPutsInAFieldThatHoldsOnlyTheViewOfACacheIsNoticed` printed `3 3` without the fix.

**Cost.** A client that has only warmed such a map is refused too, as it is if it goes through `asMap()` each time (`sound-cache-use-refused`). `@Cache` on the field lifts that.
