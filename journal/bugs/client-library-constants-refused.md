# Clients were refused for constants of Strata's, Guava's and the JDK's

**Found by** a tester (a model) who was set on the fix of [6.3](6.3-client-static-summary.md), which caused it.

**How it showed.** After one local price by Strata's Black formula, no call could use that formula. After any use of a Guava loading cache, no call could use one. An unchanged static `ClassValue` was refused too.

**Causes.** Strata's normal distribution holds a generator that is seeded from the date. Guava keeps offsets for `Unsafe`, which differ because workers have compact object headers. A `ClassValue` has a hash code from a counter.

**Fix.** Strata's generator joins the list of those that no function may step, and which are therefore not compared. A library's constant numbers are not compared in a class whose initializer asks `Unsafe` for offsets.
A `ClassValue` counts by its subclass's own fields. These are more exceptions, and other libraries will need others.

Guava's `BEST_COMPARATOR` is of another class on a worker, since one class's initializer throws a bare `Error` where arrays have compact headers. Both give one order, so the field is listed.
That `Error` also failed the comparison itself, with "cannot run: java.lang.Error". It now counts as any other initializer that fails on a worker.

**Tests.** The tester's three scripts, and `ClientLibraryConstantsIT`, which failed with that `Error`.
