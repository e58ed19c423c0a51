# A library's cycle of initializers gave workers different values

**Found by** a tester, which was a model. [The first fix of 12.10](12.10-hidden-static-state.md) walked only the authors' classes.

**How it showed.** Two classes of a library each work a field out from the other's. A function got 110 or 100, by the class that its worker had used first.

**Fix.** Wherever a cycle is entered, one initializer sets off another. A worker notes each class whose initializer has set off a library's, and `LibraryCycles` walks from those once a body has ended. It finds the classes that lie on a cycle, and walks from each of them too. A function that reads a spoiled field is refused, whichever end this worker happened to enter.

**What failed.** The plan was to run the authors' walk unchanged. We tried it on 31 jars of common libraries, from every class with an initializer, on a busy machine.

| Walk | Time | Fields that it calls spoiled |
| --- | --- | --- |
| With a guess at overrides and lambdas, as for the authors | Stopped after 200 s, less than halfway. One class of Protocol Buffers took 82 s, and several of Strata 5 to 9 s each. | Up to 40 from one class of Strata, with its day counts and calendars. Every Strata model would have been refused. |
| Only the methods that calls name | 6.7 s for all 3,295 walks. The longest took 0.3 s. | 4, in Joda-Time 2.1 and Protocol Buffers 4.32 |

So libraries get the second walk. We then entered both remaining cycles from each end, on plain Java. Joda-Time gave the same chronologies and dates. Protocol Buffers threw an `AssertionError` from one end, so that cycle is real, but gives no wrong value. Both are exempt by name.

**A second failure.** Trials of other libraries then met two more needless refusals, in ICU 75.1 and kotlinx-coroutines 1.8.0. Their cycles lie on branches that are not taken. So a walk's finding now counts only if both classes have begun within one outermost initializer on this worker. A cycle that really runs has that mark from whichever end it is entered.

That did not clear the coroutines, whose two classes do nest in the harmless direction, so they are exempt by name too. Joda-Time 2.12 keeps a subclass's constant in its superclass. A subclass now counts as an entry only if the authors' code names it.

Tablesaw's cycle is real. Entered at `ColumnType`, its default parsers get a null column type. Refusing that would refuse every reading of a table, so it is exempt by name, and a program that asks such a parser for its type can differ unseen. We did not check that against Tablesaw's source.

**Test.** `HiddenStateTest.aLibrarysCycleOfInitializersIsRefusedWhereItSpoilsAField`. It gave 110 and 100 without the fix.

**Later: overrides and lambdas.** We tried narrower guesses on 18 jars, with Strata, Jackson, Guava and Kotlin among them, from each of 3,477 classes. These are single runs on a busy machine.

| Calls also lead to what was made | Longest walk | Spoiled fields |
| --- | --- | --- |
| Nowhere, as before | 0.2 s | 5, all in exempt packages |
| In the initializer's own method | 0.2 s | 6 |
| **While that initializer is the innermost** | 1.1 s | 6 |

The sixth is in Joda-Time's exempt package. `HiddenStateTest.soIsOneThatClosesThroughAnOverrideOrALambda` shows it.
An exact answer needs a check at each read of a static field in every library. That would make their hot methods longer, and was not built.

**Later: stored objects.** A read of a static field now brings the objects and lambdas that its initializer made for it. On 28 jars that called no further field spoiled. The 2,015 walks of Strata and its libraries took 7.6 s of CPU for 5.4, and the longest 0.19 s for 0.12. One of Protocol Buffers took 3.8 s for 1.2, so the exempt packages' fields bring nothing. `KnownCycleBugsTest` has the case, and its test that is expected to fail now uses reflection. So does `LibrariesOfVersionsTest`, which failed in the whole suite: its sign of a fresh library was this very cycle. Its expected values are unchanged.

**Limit.** A library's cycle that closes only through reflection, or through an object that a third class has added to a table, is not found. Nor is one that only the library itself enters at a subclass. Other libraries may be refused for a branch that never runs, until the field is listed.
