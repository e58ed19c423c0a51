# Libraries that outlived an edit gave ten wrong answers

**Found by** a tester, which was a model. It ran a program, edited it and ran it again on one worker, and compared both with plain Java. No release had these bugs.

| The program | Plain Java | With [lasting libraries](../lasting-libraries.md) |
| --- | --- | --- |
| Drops an alias that it had given to Strata's `AttributeType.registerInstance` | `book` | `desk` |
| Drops its `Country.of("XK")`, and counts Strata's countries | 252 | 253 |
| Gains a class in a new package, whose file a library's initializer had looked for | 2 | 1 |
| Binds another `ScopedValue` around a library's initializer | 3.14 | 3.1 |
| Enters a library's cycle of initializers at the other end | 11 | 10 |
| No longer closes a library's static executor | 4 | `RejectedExecutionException` |
| Has a library make a proxy of the program's package-private interface | 5 | `IllegalArgumentException` |
| Has a library make one of its own such interface, in the context loader | 4 | `IllegalArgumentException` |
| Has a library make a getter with `LambdaMetafactory` | `T1` | `LambdaConversionException` |
| Has a library compare a class's loader with its own | `{name:leaf}` | `leaf` |

**Cause.** In the first six, a library's state owed something to the earlier version without holding an object of it. The last four fail in a first run, because a program can see that it has two loaders.
All ten were right in f31b5cb3, and the first six were right when the second version ran first.

**Fix.** Commit 421fc647 loads a program's libraries with its own classes again. All ten were right after that.

**Test.** `LibrariesOfVersionsTest` has some of them.
