# 1.6: a result whose content was gone failed for good

**Found by** two independent testers (models) at ca269c89.

**How it showed.** After a restore by the manual's own steps, 35 of 128 calls failed with "The cluster does not hold the content", in every later run too.
After the manual's remedy for a lost shard, so did `Ref`s that the client still had in memory.

**Cause.** A result, its manifest and its chunks lie in different shards, and the copies of two shards end at different moments. The store is write-once,
so a result that named a lost chunk could never be replaced. A stored manifest told every writer that its chunks need not be sent.

## Options

| Option | Why not |
| --- | --- |
| The reader that misses a chunk has the result dropped | It may hold a `Ref` from a result that it read hours ago, and cannot tell which. Every cache has the old result. And a chunk can be stored again between the proof and the drop, after which the drop gives a call two answers. |
| Cut every shard back to the earliest moment | An idle shard's last moment can be days old. |
| Retire everything, and copy what is whole | It needs twice the disk, and dates every result anew. |
| Sweep at every start | It reads all logs that name content, while calls wait. |
| **Sweep when a shard has gone on after a loss, with all shards closed** | Each shard has to know that. |

## Fix

`store/forget/Mending` has the steps, which the control leader takes by itself. They reuse forgetting's tickets, fences and epochs.

- **Knowing of the loss.** A restored group is consistent in itself, and only the members that start first see that a majority is in doubt. The one that is elected may not be among them.
  So whoever sees it raises its *term* to the next multiple of 2^32. Raft carries that to every member and into the log, with no new message or file. Each replica that applies the first entry of such
  a term puts its shard in doubt. A shard that begins from nothing is [found by its ticket](1.7-hang-after-restore.md).
- **Ending a value.** A tombstone is an ordinary record, so it is copied, cut and sliced like any other. Only values that name content can be ended,
  so only those pay for looking up the newest of a key's records.
- **Proof.** Only a shard's leader, after an entry of its own, says that it lacks a chunk. A shard that is out of reach stops the mending.

**Tests.** `MendingTest` restores three stores to random entries, also in the middle of forgettings and mendings, and then reads everything. `RestoreTest` does it with real processes.
Without the raised term, its first test failed with the error above.

## Wrong guesses

- I took the names that forgetting reads from a record for true. They include chance ones, from any chunk whose first byte looks like a header, which is harmless when the point is to keep.
  My first version ended three sound chunks in a test that had lost nothing. Mending now reads only a manifest's names from content.
- My first rule let a tombstone lose if its key was absent. A key that no filter knows skips the rules, and filters differ between replicas, so they could have disagreed.
- A member of a new cluster can hold old "blank" reports from most peers while the first log entry reaches it, which looks like a loss. It now asks them all again under a new incarnation first.

## Cost

Calls wait while the shards are mended, which took about a second in the tests. Each pass reads the log files that name content, and there is one pass for each level of `Ref`s, and one more.
Workers that hold names restart, and connected clients are told to connect again. Reading a result that names content costs a second look-up.
A first answer whose content is gone is ended too, since nothing could ever read it.
