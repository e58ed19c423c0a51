# A setting that a library put in a cache for a client was not noticed

**Found by** a tester (a model).

**How it showed.** A client called a firm's library, which put a rate in its Guava or Caffeine cache. The call gave 0.04 for 0.07. A converter that was registered with BeanUtils was missed too.

**Cause.** A cache's entries were compared only if the authors' own code stores in such a cache. BeanUtils keeps its converters behind a listed cache, whose listed setters the client never called.

**Fix.** Stores by the package that declares the static field count too, and so do the setters of BeanUtils. All three of the tester's probes are now refused.

**Test.** `KeptValuesIT.whatALibraryPutsInItsCacheForAClientIsNoticed`. Its run before the fix had a fault of its own, so only the tester saw this fail. BeanUtils has only the tester's script.

**Cost.** A client that has warmed an unlisted library's cache, which that library fills with `put`, is refused until the field is listed.

**Open.** This is still a guess from calls' names. It misses a third package that is handed the cache.
