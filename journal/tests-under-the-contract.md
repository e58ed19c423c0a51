# Tests under the contract for functions

**Problem.** The contract refuses a function its files, clocks and unseeded chance. The tests used all three to watch and steer
functions: a byte in a file says that a body began, a missing file holds it back, and a random answer shows whether it ran again.
A search of the test programs' text found about 530 such lines in 103 files, and many more files called `mark`. The fault harness records from
inside bodies too. None of this may get a hook in the product, and no assertion may go.

## Options

| Option | Why not, or why |
| --- | --- |
| Make each such function a door | A door's callers wait for their turn, its answer outlasts `drop` and edits, and it may change no file. The tests would test something else. |
| Go through a logger, as `Signals` did with a `FileHandler` | It can write, but cannot read a gate or a clock. |
| List `Main` | Nothing in the program would be checked any more, its static state included. |
| A listed jar on every program's class path | Many tests set their own `Class-Path`, run from a folder, or compare jars. |
| **One listed class, copied into the jar of each program that names it** | Chosen. A program that does not name it is as it was, and `mark`, `save` and `isFirst` needed no edit. |

The class is `probe.Probe`. `UserProgram` copies it, adds the import on an existing line, and writes the listing. `withResource` keeps
that entry when a test writes its own list. The test classes' own class path lists it too, for the functions that they declare.

**A side effect that nearly emptied some tests.** The first rule for `@Cache` gave each run a new copy of any program with a listing.
Each test of what one run leaves to the next would then have passed with nothing shared, merely since it called `mark`. No test
failed: it showed from reading the rule. Now a listed class without fields costs no copy, so `Probe` must never get a field.
Programs that have a `@Cache` field do get a copy for each run. So the rows of `DisturbanceTest`, `HelperThreadsTest` and
`HalfMadeCachesTest` that cancel one run and ask in another, and the harness's `cancels`, now hold by that separation.

## Each kind of change to the tests

| Change | Where | What it does to the test |
| --- | --- | --- |
| `mark`, `save` and `isFirst` moved from `Main` to `Probe`. `Signals` calls it too. | `Snippets` | A mark no longer waits for its turn, and is never undone. |
| A gate on a file or a process became `Probe.exists`, `marks`, `await` or `isAlive`. | `CallLimitTest`, `DrainTest`, `HeldChildTest`, `HelperThreadsTest`, `OpenJarsTest`, `MonitoringTest`, `SharedStateTest`, `StuckNodesTest`; the programs `Crowd`, `Disturbances`, `Gated`, `HotKey`, `Mishaps`, `SlowLambdas` | Nothing |
| A random witness became `Probe.random` or `randomLong`. | `EqualArgumentsTest`, `GainStripesTest`, `MemoizingConstantsIT`, `NullMessagesTest`, `ProgramCodeTest`, `SetOrderTest`; `Crowd`, `HotKey` | The result is now an ordinary one, where it was a draw with an origin. The tests break the listing's promise on purpose. |
| A clock, a process id or a thread's name is read through `Probe`. | `HalfMadeCachesTest`, `HelperThreadsTest`, `InterruptsTest`, `RunStatesTest`, `SharedStateTest`; `Abreast`, `Crowd`, `Desk`, `Gated`, `Habits`, `HotKey`, `Leftovers`, `Mishaps`, `SlowLambdas`, `Unreached` | Nothing |
| File operations that are the subject moved into a nested class, which the test lists. | `BadDataTest`, `Disturbances` | They show that a listed class's I/O error is never saved. An unlisted one is refused. |

## Tests whose meaning changed

| Test | Before | Now, and why |
| --- | --- | --- |
| `BadDataTest`, the row `deadline` | A deadline made a later `IOException` a passing fault. | It is refused. Through `Probe` the exception would be saved, since a listed reading changes no answer. |
| `CallersInputsTest`, the lazy field | Every result followed a file that the field remembered. | Both programs are refused. |
| `statics.txt`, the row with an unseeded static `Random` | The function drew from it after `main` had. | The function only reads the field. The draw is a refused row of `readings.txt`. |
| `WrongClockTest`, two tests | An ordinary draw and its parent were forgotten alike, whatever the worker's clock. | The draws are doors, under `forget --first-answers`. |
| `WriterOutagesTest`, now `FirstAnswerOutagesTest` | A writer began again after each of three restarts. | A running door outlasts three restarts. Only the deleted fences made it begin again. |
| `OrphanedMapsTest` | Writers went on in order after their client was killed. | All eight accepted calls run, two of which had no slot at the kill. Writes have no order to check. The map that outgrows its window is of doors that read in turn. |
| `KnownConstantBugsTest` | It compared two lists by `==`, which is now refused. | An `IdentityHashMap` compares them. It shows the same bug. |

**Wrong guesses.** I took `WrongClockTest`, `WriterOutagesTest` and `OrphanedMapsTest` for bookkeeping, and converted them by script.
Their draws and writes were the subject: the first whole run failed all three, and a second reader found two of them. I also first moved the
`catch` of `Disturbances` into its listed class, where an error that is caught is no fault. Only the operations are there now.

The tests of files, clocks, turn order, first answers, values, clients and `submit` changed with their subjects, whose entries name them.

## The fault harness

No limit, timing, workload or seed changed, and nothing in `check` or `load`.

| Change | Why |
| --- | --- |
| `Recorder` is listed. It still opens, appends and closes for each event, from the body. | A killed process must lose nothing. |
| The workload reads the clock through `Recorder.now`, even in doors. | A door's own reading waits for its turn, which would have held parents and crowds back. |
| `Quarry` notes its holder through `Recorder.append`. | A door may change no file. |
| Process ids and the worker's name come from `Processes`, which is listed. | `SlowCalls.slow` is an ordinary function, and a door's read of `/proc` would wait for its turn. |

The harness has `@Cache` fields, so a worker now loads it once for each client: 8 to 13 times in a short run. Each copy has its own
file of events. The count of waiting parents for verdict S2 is per copy, so it can only be lower than before, and S2 harder to pass.

The stress model uses no outside, and is not edited. Of the benchmarks, only `Fleet.sleep` read a clock in a function. It now uses a listed `Clock`.

## Sharing clusters

I read or searched the classes that start a cluster for each test, and shared none. Each kills or crashes a node, fills a
heap, leaves a known deadlock behind, forgets everything, or needs a shape of its own. The classes of small programs already share one.

## The planted bugs

All 14 patches still apply. Nine are for the simulator, which does not use the harness's workload, and were not run. The other five ran
once or twice each, on four or eight cores of a busy machine.

| Plant | Verdict |
| --- | --- |
| `short-log-passes`, `old-image-passes` | Caught |
| `ack-before-sync`, `checkpoint-without-sync` | Caught, but only in that the cluster did not come back after the power cut. The second had received no value by then. No run without a plant was made for comparison. |
| `second-commit-wins` | **Not caught** in two runs, in which 14 and 162 calls ran more than once. I first blamed a slow start, which the second run does not bear out. |

`--drives` had ended before its first fault ever since a cluster with emptied folders waits for `accept-loss`. The harness now runs that
once, when it founds the cluster on its drives.
