# A library's cache keeps what it worked out under an earlier default

**Found by** a tester (a model).

**How it showed.** Under `run`, `main` filled a memoized supplier and then changed the locale. The call gave "1,25" for "1.25". Joda-Time's default zone does the same.

**Cause.** A listed cache is taken to hold what any process would put in it, which is false once a default has changed.

**Fix.** Once `main` has changed a default or a property, [memoized suppliers are compared](client-changes-memoized.md) by their values.

**Test.** `KeptValuesIT.aValueThatWasMemoizedUnderAnotherDefaultIsNoticed`, which printed "1,5" where plain Java has "1.5".

**Loading caches, fixed later.** The barrier notes `main`'s environment at each load, for a cache's first 1,024 keys. Entries from another environment are then [compared as a client's are](client-changes-memoized.md).
Comparing all entries after any change would have slowed the usual program, which sets its locale first. Refusing without a comparison would have refused caches that no default affects.

`aKeyedCacheThatWasFilledUnderAnotherDefaultIsNoticed` grew from the expected failure. It caught a first version that kept the call's name, and so went on refusing after the cache was invalidated.

**Cost.** Each top-level call that reads such a cache goes through those notes. While the cache has such entries, the call's name is made anew each time, and each worker loads them.

**Open.** A cache with no loader of its own cannot be filled from a key (`aCacheWithNoLoaderThatWasFilledUnderAnotherDefaultIsNoticed`). Joda-Time's zone and the caches in libraries' fields are not compared, and a `Cluster` client has no barrier to note its loads.
