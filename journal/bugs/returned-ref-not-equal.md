# A caller's own Ref comes back unequal

**Found by** an independent tester (a model). It shows at ca269c89 too.

**How it shows.** A function returns the last of a list of `Ref`s, and `indexOf` gives -1 for plain Java's 1.

**Cause,** from reading. A result refers back to its arguments' mutable objects, but a `Ref` travels as the name of its content. `Ref.equals` then compares two copies of a record, whose arrays differ by identity.

**Options.** Numbering `Ref`s like arrays would change the numbers that saved first answers use, and add a check for changed arguments to every call with a `Ref`. Comparing digests in `equals` would make two like curves equal, which they are not in plain Java.

**Fix.** An outcome marks a `Ref` of its arguments, and gives its place among those with that digest (`form/PassedRefs`). The caller takes its own. It holds them softly while it waits, so that a stream of large `Ref`s cannot fill its heap,
and so gets a copy only if memory was short and it had dropped the `Ref`.

**Cost.** Such a result is decoded for each caller, and looking ahead cannot use it.

**Tests.** Three in `RefTiesTest`, and one in `CopiedValuesTest` that grew from the expected failure.
