# A library's working field or cached hash code changed only in a copy

**Found by** testers, which were models.

**How it showed.** A function ran a solver, and `main` read its count of steps by reflection: it was 0. A function hashed a key, and `main` then changed the key and hashed it: plain Java gives the old, cached number.

**Cause.** A working field was left out of the check for changed arguments if no code named its getter. A library's cached hash code was not watched.

**Fix.** The check now holds working fields, unless the program lists them. A cached hash code is watched like any lazy field, except in Joda's immutable beans. Keys still leave both out, so the comparison has a flag of its own.

**Tests.** `LibraryStateTest`. `LibraryObjectsTest` had a row in which a function changed an unread working field, and now expects the error for it.

**Cost.** A program that passes a solver, or [finmath's `BermudanOption`](../a-finmath-model.md), must list the fields that the error names. We ship no entries for those, since a bean mapper could read them. A library's object that can change and has an empty hash code is copied once when it is passed, and a `Cluster` client must hash it first.
