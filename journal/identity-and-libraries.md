# Identities when a function uses real libraries

**Problem.** The analysis followed a function into its libraries, method by method. In Strata or Jackson that took
seconds on every worker, and always ended at a reflective call, after which all code had to count. A changed `printf` in
`main` reran every valuation.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| Ignore reflection in libraries | Jackson calls getters that no code names, so an edit to one would get a stale answer. |
| Count all the authors' code but `main` | It is sound, but an edit to one function would still rerun all the others. |
| Record the classes that a call really loads | Keys are needed before the call runs, and a library loads a class once for all functions. |
| Work out what reflection can start from | Chosen. |

**Choice.** A large or reflective library is not read, and counts by its digest. Reflection needs a `Class`, which comes from
an object, a literal or a name. The first two are known from the authors' code, and those classes count whole, with the
types in their declarations (`Exposure`). Names are guessed from strings and resources (`NamedClasses`). A guess can be wrong, so
each look-up in a library is checked as it happens, and a class that does not count is refused (`ByNameCheck`).

**What it costs.** An upgrade of any library, or an edit to any resource, reruns every function that calls a library. So
does an edit to an unused method of a class whose objects the function has. A library's bean with an `Object` field could hold
anything, so a function that takes one covers every class of the authors that has objects.

**What could still be stale.** A library could climb from an exposed class to the one that encloses it, or find its
caller on the stack, and run code there. Or it could cache a class by name for one function that covers it, and hand it
to another that does not. We know of no library whose answers depend on either.

**The check.** `MutationTest` has a second program, in which Jackson, Guava and Commons Lang reach each edited place in 21
ways: getters, annotations, mix-ins, generic types, names that are computed, configured or passed in, and objects inside
a library's own. No edit got an old answer. No fault was planted in the new rules. On a cluster, the Strata model reran
nothing after an edit to `main`.

## Dropping one function's results

A salt in the identity reaches every caller for free, since callers already cover their callees. Deleting the results would need
an index from functions to keys, and a record of who used each. The salts travel in the bundle, so all workers agree on them for any
one call. Pushing them to workers would have let two workers give one call different keys. A client asks for them at most
once a second, and `drop` waits for longer than that.
