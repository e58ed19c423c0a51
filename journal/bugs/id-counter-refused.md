# A counter in a constructor has a function refused

**Open.** **Found by** a tester (a model) who was set on the fix of [4.6](4.6-static-state-under-run.md), which caused it.

**How it shows.** Only `main` makes trades, and numbers them from a static field. A function that takes a trade and calls Commons Math is refused for that field.

**Cause.** A large library may reflect, so every constructor and public method of the argument's classes counts as run. Like [unused-library-refuses](unused-library-refuses.md), it needs a check where a field is read. The fix stays, since the old bug gave wrong answers.

**Test.** `KnownStaticStateBugsTest.aCounterInAnArgumentsConstructorIsNoConcernOfAFunctionThatCallsALibrary`.
