# Showing that first answers keep their keys

**Problem.** Refusing impure functions touched the weaver, the lists and the values at once. A moved key loses data that cannot be computed again. The older fixtures each held a few answers, for one bug each, and none was of commit c6f78b27.

**Design.** Four releases were built from their commits, and each ran one jar of 26 calls on a lone coordinator. Commit 36bc172 has no `acceptFirstAnswer`, and so has no fixture. `ReleasedDoorsTest` starts the present build on each folder, and expects the same lines.

The calls vary in their arguments (records, tables, a `Ref`, a constant, `@Cache` and listed fields) and in what their identity covers (a resource, a small and a reflective library, reflection). Seven have bodies or callees that are now refused: they draw in a callee, a map, a thread or an initializer, ask for a file in a callee, or write one. Every answer holds a random number or a time, so an equal line shows that no body ran.

For the three later releases the list already had a class, [whose line counted in their keys](bugs/listing-moves-first-answer.md).

The jar is stored, and not compiled by the test, because the two oldest keys cover its manifest, which names the JDK's update.

Each folder is first asked by a jar that lists three more classes, since that is an upgrade step. Asked second, it would find the copies that the plain jar had left, and prove less.

**A wrong guess.** The first program filled a `@Cache` array of its argument. The two oldest releases refused that call, so they had no answer to keep, and the program now only reads it.
