# A map's early items saw a file that its iterator made later

**Found by** an independent tester (a model).

**How it showed.** An ordinary function asked whether a file exists, which the iterator of a `Cluster.map` made before item 2. The map gave [100, 101, 102, 103] for [0, 1, 102, 103]. A Python generator did the same.

**Cause.** What a call was told is checked when its result is taken. That is the right moment for a consumer, but the iterator has run ahead by then.

**Fix.** If the authors' code in the calls asks about a file, and the items are not in a plain collection, the calls are made one by one, [as those of first answers are](cluster-map-first-answer-reads-early.md).
For Python, a function that can be overridden counts if any function of the program does.

**Test.** `StagedFilesTest.anOrdinaryFunctionDoesNotSeeAFileThatTheIteratorMakesLater` printed `true,true,[True, True]` without the fix.

**Cost.** Such a map has no parallel top-level calls. Copying the items into a list brings them back.

**Open** (`map-outruns-iterator`, in `StagedFilesTest`). A library that is given only the file's name is not seen to ask. Its question comes to light with the answer, when the iterator has already run ahead.
Refusing then would refuse every stream whose library looks for a file of settings.
A call from `submit` is checked when its future completes, so it sees a change that is made before then, as a call on another thread could.
