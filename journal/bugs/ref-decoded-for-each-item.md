# Each item of a `map` decodes a `Ref` again

**Found by** a tester, which was a model, after the fixes of constants and lazy fields.

**How it shows.** A function maps 500 items, each of which calls `get()` on a `Ref` of 200,000 trades whose `hashCode` is cached in two steps. The tester timed 19 seconds, against 4 with one `get()` before the `map`. Inside an item, `ref.get() == earlier` is false.

**Cause.** By reading: `Refs.Fetched.privateCopy` makes a copy for each reader, and each item seems to be a reader of its own.

**Test.** `KnownConstantBugsTest` counts the items that get another list. All 20 did.

**Open.** Release 0.1.0 took 4 seconds, so our own fix caused this.

If the items return their copies, those fill the heap (`GrowingParentsTest`).
