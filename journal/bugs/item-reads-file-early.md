# A map's item reads a file before an earlier item's call writes it

**Found by** an independent tester (a model), who read [the wait for a fork's files](fork-file-wait-missed.md).

**How it shows.** Each item takes the length of yesterday's file, and calls a function that writes today's. The map gives `[1, 1, 1]`, and plain Java `[1, 6, 6]`.

**Cause.** Reading a file is no change, so a tried item may do it. Nothing orders that with the calls of earlier items.

**What I weighed, and did not build.**

- Running an item again if it used a file and an earlier item's call handles files. By then the item's own call has written, so `if (!exists(out)) write(out)` would go wrong, and that is right today.
- Treating every use of a file as a change if any function handles files. That is sound, but it makes serial every map that reads files in a program with a first answer. It needs a search from the lambda for functions that write, and the bug came too late for that to be tested.

**Test.** `KnownInputBugsTest.anItemFindsTheFileThatAnEarlierItemsCallWrote` is expected to fail.

## Fix

The second option was built. If the authors' code in any function can change a file, a lambda that is ahead of its turn is stopped at any use of a file.
A library's write needs no search: [it stops its own item](../calls-out-of-turn.md), and the later items are then tried again.

**Test.** `OutOfTurnTest.anItemFindsTheFileThatAnEarlierItemsCallWrote`, in `main` and in a function, replaces the expected failure.

**Cost.** In such a program, a `map` whose lambda reads files runs as a plain loop, even if the functions write only scratch files.
