# 3.3: items after a throw had effects, and a call read a file before it was written

Found by independent testers, which were models, at ca269c89 (`programs/calls-past-a-throw`, `printed-after-throw`, `first-answer-read-early`).

**How it showed.** A file and a list held trades 1 to 4 although trade 2 threw. A function with `acceptFirstAnswer` saved "yesterday" after its caller had written "today".

**Cause.** A lambda that ends in its call ran for real while earlier calls were under way, and only its changes to the heap were checked, afterwards. Calls that can read files were held back only from looking ahead in `main`.

**Fix.** `main` cannot start over, so it now tries such lambdas like any other. The marks that only watched (`Watch`), their limits and both of `main`'s errors are deleted.
A function keeps the unmarked way, but holds back what later items print, and starts over before a later item has an effect. An undo log for `main` was considered, and set aside because it would lose other threads' writes.

A call that can reach a function with `acceptFirstAnswer` is never started by looking ahead, in the middle of a tried item, or after its fork has returned. If an item ends in one, that waits until all earlier lambdas have returned unstopped.
Holding those back too would have made `map(files, f -> load(f))` serial, and no lambda is then left that could write the file first.

**Tests.** `RunningAheadTest` (the composed programs, and `early-read`) and `LookaheadTest.noCallThatCanReadAFileIsStartedEarly`. `SharedStateTest` expected `main`'s two errors, and now asks for plain Java's output.

**Cost.** Each map of `main` marks all that it reaches, with no limit, and runs its lambdas on helper threads. `i -> f(random.nextLong())` in `main` is parallel through looking ahead, and `i -> f(reader.readLine())` no longer is.
`i -> load(i) + 1` and plain loops are serial if `load` can reach such a function. In return `main` now looks ahead for all the other functions of such a program.

## A first answer past a throw

A last call of that kind could still start although an earlier item's call then threw, and its answer was saved for good. `ItemTurnsTest.aFirstAnswerIsNotTakenPastAnItemThatThrows` showed the later items' marks, in `main` and in a function.

**Fix.** An item that ends in a call of an `acceptFirstAnswer` function is stopped, and runs in order.

**Cost.** `map(files, f -> load(f))` loads one file at a time, saved or not.

**Left.** The same can happen if the item's function only *reaches* such a function, or if the `map` is itself in one (`KnownProgramBugsTest.aCalleeTakesNoFirstAnswerPastAnItemThatThrows`).
Stopping those too is one condition less in `Dispatcher.takesFirstAnswer`. It was not done, since a model with one such leaf would have no parallel calls at any level, and the fault tests' crowd, flood and deep tree are such programs.
The right fix is to run such a call early and save it only once it is due. That needs every worker to know at once whether a whole chain of callers is due, and today `DueWork` learns it at about one worker a second.

Two narrower fixes were thought through later, and no code was written for either. Holding a first answer only when it really reads something would spare saved answers, but it must then wait for `DueWork`, which follows one call for each run, so a thousand new answers could take a thousand seconds.
Failing it when it is early, and calling it again in its turn, needs each claim and stolen task to say whether it is early, and a call that is shared by an early and a due caller to change its state. That is a change of the protocol.

## Closed

The second of those was built after all: [a call now knows when it is ahead of its turn](../calls-out-of-turn.md). `OutOfTurnTest.noFirstAnswerIsTakenPastAnItemThatThrows` covers `main`, a function and a first answer, and another test covers Python.
The expected failure that it replaces looked only for a mark that the later call wrote, which belongs to [early-call-writes-file](early-call-writes-file.md). The new test looks at the saved answer.
