# The tests under the contract, checked by another

The contract for functions deleted 12 test classes and changed about 70 files of tests. A model that had written none of those changes read them all against c6f78b27, to see whether any got looser. It read the deleted classes by their tests' names, and three of those tests whole. It ran nothing, and it did write the changes to the tests of `submit`, of copied files and of staged files.

## The fault harness is as strict

No checker, bound or plant has changed. `Recorder` still appends unbuffered from the body, with the same clock, and each reading of the clock is still taken at the same line. The workload still draws in its own code.

It covers a little less, since its records no longer go through the rules for files. No call of the workload now waits for its turn at a file. That the plants are still caught was not part of this reading.

## The suite

Nearly all edits put `Probe` in the place of a clock, a draw or a mark, and keep the assertion. `RetentionTest` keeps the bound that it used to miss. Plain `java` now gets the crowded stage's flags, which touch only compilers, collectors and the first heap. `RestoreTest`, `HiddenStateTest` and `Abreast` got stricter.

These were weaker when read:

| Test | What is lost |
| --- | --- |
| `AppendsTest.callsThatLogRunSideBySide`, and `Signals.give` | Logging is still promised to cost no parallelism. `Signals` used a real logger ahead of its turn, and now uses the listed class. No test was found in which calls that log to a file must meet. |
| `AppendsTest.theSearchForARefusedCallsFieldsIsItsOwnAndRepeatsNoLine` | Its first half is no deleted behaviour: a refusal names its own call's fields, and not an earlier call's. |
| `ScratchFilesTest.aCallMayMapItsOwnFile` | A first answer may still map its temporary file. The table has only the refused mapping. |
| `FileInputsTest.aRelativeNameMeansTheCallersFolder` | The table has no relative name, so it does not show what a first answer gets for one. |
| `LikeRefsTest.eachStaysTiedToItsObjectsAndIsFrozen` | It compared the lists by identity, and now compares only their first items. |
| `InputsTest.logsAndResourcesAreAllowedButNoStopwatchNorScratchFile` | Its four new rows pass for a refusal of any cause. |
| `RetentionTest`, the test of outdated copies | `drop` now outdates them in place of `retain`. A rule that frees first answers still could, and is not tried. |
| `WriterOutagesTest` | It waits for a call to begin again after each restart, which only the deleted fences caused. |
| `WrongClockTest`, the two tests of draws | They draw through the listed class, so they no longer show anything of draws. With first answers they would test the workers' clocks again. |

`OpenJarsTest` now expects errors for two programs that used to run: a call that finds a file system which `main` opened, and an initializer that does without one. That is a change for users, and needs its upgrade step.
