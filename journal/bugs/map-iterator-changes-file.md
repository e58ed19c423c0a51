# A map's early items saw a file that its iterator made later

**Found by** an independent tester (a model).

**How it showed.** An ordinary function asked whether a file exists, which the iterator of a `Cluster.map` made before item 2. The map gave [100, 101, 102, 103] for [0, 1, 102, 103]. A Python generator did the same.

**Cause.** What a call was told is checked when its result is taken. That is the right moment for a consumer, but the iterator has run ahead by then.

**Fix.** If the authors' code in the calls asks about a file, and the items are not in a plain collection, the calls are made one by one, [as those of first answers are](cluster-map-first-answer-reads-early.md).
For Python, a function that can be overridden counts if any function of the program does.

**Test.** `StagedFilesTest.anOrdinaryFunctionDoesNotSeeAFileThatTheIteratorMakesLater` printed `true,true,[True, True]` without the fix.

**Cost.** Such a map has no parallel top-level calls. Copying the items into a list brings them back.

**A library's question** (`map-outruns-iterator`). A library that is given only the file's name is not seen to ask. Its question comes to light with the answer, when the iterator has already run ahead.
Refusing every such answer would refuse each stream whose library looks for a file of settings. So `ReadAhead` refuses only if the times of the file and its folder allow a change since the item was read.
In Java it then asks the first eight questions again after each step of the iterator, so that a consumer may write reports beside a missing file of settings. Python's generator is in another process, so there only the times count.
The kernel's clock for files moves in ticks, so a file that was made up to 10 ms before its item is refused too. A file server whose clock is behind, and the renaming of a folder further up, are not noticed.
The test is `StagedFilesTest.norDoesItsLibrary`, which was expected to fail before.

A call from `submit` is checked when its future completes, so it sees a change that is made before then, as a call on another thread could.
