# A `Cluster.map` took first answers before their files were written

**Found by** an independent tester (a model).

**How it showed.** A consumer wrote the file that the next item's first answer reads. The map gave [100, 100, 100, 100] for [100, 101, 102, 103], and those answers were saved for good. An iterator that staged each item in one file gave the last item's content for all.

**Cause.** `Knotwork.map` and looking ahead make a call in its turn if it can reach a first answer ([3.3](3.3-past-a-throw.md)). `LambdaMap` never asked.

**Fix.** If the calls can reach a first answer, and the items are not in one of the JDK's collections, each call ends before the iterator goes on.

**Test.** `StagedFilesTest.anIteratorMayStageEachItemInOneFile`, which failed without the fix.

**Cost.** Such a map has no parallelism. That includes one over a library's collection, such as Guava's. Copying the items into an `ArrayList` brings it back.

## The consumer, and Python

The first fix left these open. A client runs on a plain JDK, so nothing can tell whether its consumer writes a file.

**Fix.** A map with a consumer makes such calls one by one too. A Python `map` over anything but a plain collection asks its process once whether the function can reach a first answer, and then does the same.
`Cluster.Builder.independentConsumers` was added as the program's promise that its consumers are harmless, and the fault harness gave it.

**Tests.** In `StagedFilesTest`, `aConsumerMayWriteWhatTheNextItemReads` printed `111` for `123` without the fix, and `aPythonGeneratorMayStageEachItemInOneFile` printed `3 3 3`.

**Turned down.** Early calls could go out in an environment in which a first answer may read nothing, and be made again in their turn if one tries. That would keep saved answers parallel, but loads every such program twice.

**Cost.** Without the promise, such a map has no parallel top-level calls, even if its first answers are all saved. A Python `map` over a generator makes one more request to its own process.

## The option goes again

Two independent checkers of a record then failed: each reads tens of thousands of saved first answers again through a consumer, and that no longer ended in its 150 seconds. The option had hidden this from our own harness.
So it is gone, and the harness is as it was. I then held the calls back only if the program's own code in them can read a file. One checker passed, but our harness's last reading no longer ended, probably because the search reaches its own readers. So the consumer's half of the fix is undone.

**Open** (`consumer-feeds-first-answer`, in `StagedFilesTest`). The way that was turned down above is the one left to try, since it checks at run time.

## Closed

It is checked at run time, and with no second copy of the program: [a call now knows when it is ahead of its turn](../calls-out-of-turn.md). Saved answers, and new ones that read nothing, stay parallel.
`firstAnswersThatReadNoFileRunAheadOfTheirConsumer` had its first answer ask about a file, which now waits for its turn. An ordinary callee asks in its place.
