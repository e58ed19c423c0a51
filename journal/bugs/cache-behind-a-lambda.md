# A saved result brings another run's cache, if a lambda holds that

A tester, which was a model, found it by trying the fix for [a cache in a result](cache-in-a-result.md).

**How it shows.** A static record holds two lambdas, which have captured an object with a `@Cache` field. One function fills the cache through the first. Another copies it through the second, and returns the copy in such a field.
A trade is amended, and the next run gets 300 where plain Java gives 600.

**Cause.** `StaticCaches` follows the declared types of static fields, and a lambda's captures have none. So the result's footnote names no run.

**Fix.** A field counts as leading to a cache if its type names `Object`, or an interface that is no collection. That costs only functions that also return a filled cache. No tester has tried the fix.

**Test.** `CacheBehindLambdaTest`, which failed before.
