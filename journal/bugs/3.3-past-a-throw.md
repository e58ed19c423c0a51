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

**Left.** A last call of that kind may start although an earlier item's call then throws, and its answer is saved.
