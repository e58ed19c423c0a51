# A caller's own Ref comes back unequal

**Found by** an independent tester (a model). It shows at ca269c89 too.

**How it shows.** A function returns the last of a list of `Ref`s, and `indexOf` gives -1 for plain Java's 1.

**Cause,** from reading. A result refers back to its arguments' mutable objects, but a `Ref` travels as the name of its content. `Ref.equals` then compares two copies of a record, whose arrays differ by identity.

**What is left to try.** A result could refer back to an argument's `Ref` as it does to an array. That changes the numbering that saved first answers use, and no fix has been tried.

**Test.** `KnownProgramBugsTest.theCallersOwnRefComesBackEqualToItself` is expected to fail.
