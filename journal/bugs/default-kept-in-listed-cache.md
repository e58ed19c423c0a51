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

**The rest is refused.** The barrier now dates every key of every Guava or Caffeine cache, a library's too. A call that can read an entry from other defaults is refused, unless its worker can load that key and compare.
A client's loads have no dates, and neither have a memoized function's. So all their entries are in doubt if the authors' code sets a default or a property anywhere. Such a program's suppliers are compared even if the default has been changed back.
Joda-Time's zone is held against the present default at each call (`JodaZone`).

`aCacheWithNoLoaderThatWasFilledUnderAnotherDefaultIsNoticed` printed "1,5" before. The tests for a client and for Joda-Time were written after the fix, and the latter uses a stand-in for its class.

**Cost.** A cache with no loader is refused after any change of a property, even one that it never read.
