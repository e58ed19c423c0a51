# A counter in a constructor has a function refused

**Found by** a tester (a model) who was set on the fix of [4.6](4.6-static-state-under-run.md), which caused it.

**How it shows.** Only `main` makes trades, and numbers them from a static field. A function that takes a trade and calls Commons Math is refused for that field.

**Cause.** A large library may reflect, so every constructor and public method of the argument's classes counts as run.

**Fix.** Such code now counts only if it [has really run](../unforeseen-reads.md). It still counts at once for a function that can reach a first answer, and for a counter that a client's iterator steps during a `map`.

**Test.** `UnforeseenReadsTest.aCounterInAnArgumentsConstructorIsNoConcernOfAFunctionThatCallsALibrary`, which printed "reads the field Trade.next" before. `aSavedResultSaysWhatReflectionLedItsCallToRead` guards the other side.
