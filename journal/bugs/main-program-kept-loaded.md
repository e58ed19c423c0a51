# The last program of a process that runs main was never unloaded

**Found by** `ProgramTest.anUnusedProgramIsUnloaded`, on every run.

**Cause.** A search of a heap dump gave the path: `StaticState.ofMain`, its rules for values, the program's `Values`, and its loader. The static field was old, and harmless until freezing a `Ref`'s content gave the state those rules.
The caches by class that had come in at the same time were suspected first, and had no part in it.

**Fix.** The field is weak. The program's loader holds the state for as long as any of its code can run.
