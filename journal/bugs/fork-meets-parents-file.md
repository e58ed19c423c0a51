# A fork saw what its parent did to a file afterwards

**Found by** our own journal, as an open part of [4.7](4.7-files-by-name.md).

**How it showed.** `main` forked `isHoliday(dir)`, made the file, and joined. It got true, and plain Java gives false. Likewise a parent did not find the report that its fork was to write.

**Cause.** A parent does not wait for the call in which a fork ends, and the call's assumptions are checked only at the `join`.

**Fix.** The patched JDK tells the thread's sequence before it opens, changes or tests a file. If the program does that, the sequence first joins its forks whose calls handle files (`FileForks`), in `main` and in a function.
What such a fork throws still comes out of the program's own `join`.

**What we turned down.** Running every such fork in order is one line, and makes a tree of forks serial if a leaf writes a trace. Noting each file's earlier state would serve questions, but not a fork that writes.

**Test.** `FilesInOrderTest.aForkIsOverBeforeItsParentTouchesAFile` printed `false true true threw` for `true false false threw` without the fix.

**Cost.** A loop that reads a file and then forks is serial if the forked function handles files too. A function that uses a file waits for the lambdas of all its forks.

**What is open** belongs to [early-call-writes-file](early-call-writes-file.md): which calls handle files is judged from the authors' code alone, and a fork is not ordered with later calls. Threads and a `map`'s items have [a later fix](fork-file-wait-missed.md).
