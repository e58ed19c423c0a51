# 3.4: `map` was not the loop that defines it

Found by independent testers, which were models, at ca269c89 (`programs/map-items-copied`, `map-drops-cast`).

**How it showed.** `setValue` on an `EnumMap`'s entries was lost, a removal threw nothing, and a `List<Bond>` held a swap.

**Cause.** `map` ran over `toArray()`, and a deferred call lost the cast that followed it.

**Fix.** Items that run in order come from the collection's iterator. A copy (`Items`) is only a forecast for trials, which mark the collection too, and it is compared again once any item has run in order.
A collection of the program's own class is never read ahead. A call is deferred only if its declared type satisfies the casts.

**Tests.** `RunningAheadTest`'s programs that change their own items. `WeaverTest` expected a generic function's call to be deferred. Its cast can fail, so that row now expects an ordinary call.

**Cost.** A lambda that ends in a generic function needs a thread while it waits. A library's collection is gone through twice.
