# `main`'s choice of a zone by `user.timezone` was ignored

**Found by** a tester, which was a model.

**How it showed.** A program that began with `System.setProperty("user.timezone", "Asia/Tokyo")` got the machine's zone, in `main` and in its functions, with no error.

**Cause.** The JDK reads that property at the first use of the default zone. Knotwork shares the JVM, and used the zone before `main` began.

**A fix that failed.** It unsettled the zone just before `main`, and inferred later who had settled it. [That had a race and four gaps](zone-property-still-silent.md), and its code is gone.

**Fix.** The patched JDK asks `DefaultZone` at each use while the zone is open, and the stack says whose use it is. Only the program's settles the zone or fills in the property. Knotwork's threads write nothing, so there is no race.
A call, or a lambda ahead of its turn, may or may not be plain Java's first use. It gets the zone that the property now gives, and a later change of the property is an error at the next use or call. `TimeZone.setDefault` ends that doubt.
The environment that travels still has the property filled in, so the stamps of first answers are as before.

**Twins.** An agent listed the properties that a `run` looks for. The common pool's `parallelism` was ignored in `main`, and `CommonPool` now treats it like the zone.
Twelve others can change an answer, and are read by the JDK's initializers. `LateSettings` refuses a change of those, by whichever method of `Properties`.

**Tests.** `LateSettingsTest`, which passes. It has not been run without the fix. The pool's twin was seen before it: 2 threads where `main` asked for 7.

**Cost.** Two reads of a property before each top-level call of a `run`, while those settings are open.

**What stays.** These are reasoned, and have no test.

- The settings of TLS and of the network stack are still read before `main`. [Functions that depend on them are refused](12.7-settings-ignored-in-functions.md).
- The pool is settled by the program's first parallel stream, task or question about its size. Plain Java also settles it at a first `CompletableFuture` or virtual thread, and ignores the property after that. `run` then gives the size that was asked for.
- A `Cluster` on a plain JDK is a library like any other, and uses the zone as it connects. Its calls get the zone that its process has.
