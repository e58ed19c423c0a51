# Forgetting a night

This follows [forgetting](forgetting.md), [freeing content](freeing-content.md) and [the census](census.md), whose steps and proofs are unchanged.

## The problem

`forget` freed 1.3 million results a second in a whole cluster, so a night of 4.1 billion would take 50 minutes. It also stopped when its command did.

- It took one shard at a time.
- It read every retired record twice, once to list the leaves and once to cut, and took the SHA-256 of each value both times to learn whether it was content.

The limit is the time to unlink the files, since a night leaves nothing that must stay.

## Telling a result from content without a digest

A first answer lacks a mark in its first byte. But a chunk of content can begin with any byte, and only its digest says what it is.

| Option | Verdict |
| --- | --- |
| Take the digest as each result is applied | It moves the whole cost onto the night, three times over. |
| Have the commit say what it is, and the batch carry that | Exact, but a new field in the busiest message and a new kind of entry, which no earlier build could read. |
| **Go by the first byte and the length** | Chosen. In all five releases, a chunk of under 4,096 bytes is a manifest, whose first byte is fixed. `Chunks.write` now refuses any other that could pass for a result. |

I first took the bound to be 32 KB, from the writer of content. A search for every writer of chunks found `Passage`, which stores raw bytes from 4 KB up.
With the first bound, a held chunk that began with one of 32 bytes would have been dropped.

Each replica notes, as it appends, whether a file has held only such *plain* records. The checkpoint has that in a spare bit, beside the length that it speaks of.
Earlier builds never set the bit, so their files are read, and no format changed. A step still reads its first 64 records, to be sure that it is past the keys that have moved to another stripe, which it must not count.

One shard of a night: 29 million results of 9 bytes, 1.26 GB with its index, in the page cache, on three cores.

| Build | Files | Steps | Time | Processor, with the cleaning of the index afterwards |
| --- | --- | --- | --- | --- |
| Before | Results only | 3 | 8.1 s | 10.2 s |
| Before | One first answer in 300,000, so no file is plain | 3 | 8.7 s | 11.1 s |
| Now | No file is plain | 3 | 1.4 s | 2.6 s |
| Now | Results only | 1 | 0.02 s | 0.6 s |

Each row is one run. Sparing the digest gains six times by itself, and passing over files all the rest. No entry took over 37 ms to apply. Noting the bit did not show in the time to fill the store.

## All shards at once

Up to 32 shards have an order under way. Shard 0 still retires first, which is what decides between rivals. A machine carries out one step at a time and queues the others, where it used
to refuse them. That keeps forgetting to one core of each machine, and keeps the rule that a step copies a sixteenth of the free disk at most.

What is then left is the cost of the orders themselves. These are the command's whole time for 128 shards that held next to nothing, in eight stripes of one coordinator, with all the processes on three cores.

| Build | Seconds |
| --- | --- |
| Before | 39 |
| All shards at once, each order on a link of its own | 24 and 19 |
| **One link to each coordinator** | 13 and 11 |

I had taken a handshake for each order to be harmless. But 32 threads of them fall on the control leader's machine, which is deposed when it is starved, and its successor begins the job again.

## The cluster's own job

The command puts the job in the control group's ledger, and then only prints reports. The control leader carries out jobs and the retention rule on one thread, so they no longer overtake each other,
and the rule's watch for a `forget` that makes no progress is gone. A new leader begins the job again, which was always safe.

| Question | Choice | Why |
| --- | --- | --- |
| A second `forget` | It waits its turn, and ends the first one's `--wait`. | To replace the first would lose an order to free first answers that had not begun. |
| A job that fails | It is tried every 30 s, and gives way to a later one. | The later may be the cure, as `--first-answers` is for a lack of room. |
| When the cut is fixed | By the command. One that is to free everything gets it when it begins, durably. | A job before it dates anew all that it keeps, and the cluster would then note that no earlier release's result is left. |

## Room

Small `Ref`s that stay were all copied before the first cut, since the copy is the trace's mark. Now every chunk that names nothing is only noted, whatever its size, and is copied
just before its part of the log goes. A step may list 32,768 of them, where it listed 4,096. `FullDiskTest.aForgetNeedsNoRoomForAllTheSmallRefsThatStay` passes.

That change lost content at first, in 4 of `MendingTest`'s 25 seeds. The index gives any of a key's records, and for a manifest that was ended and saved again it can give the tombstone.
A tombstone names nothing, so it passed for a leaf, and the manifest was not copied. Only its size had kept it from that before.

## What checks it

`ForgetUnreadTest` hides first answers and held content among plain files. It overwrites the plain files with zeros to show that they are not read, and crashes every shard at each entry in turn, with the shards in a random order.
`ForgetModelTest` now mixes the shards' steps for half of its seeds. `ForgetContentTest` kills the command and then every coordinator.

`SlicesTest` compares a copy's records with its source's live keys, which holds only if no restore has left a cut half done. Steps that ended a few records sooner made one seed fail so, with the copy right.

## What is left

- The minute for a night, and the 5% for a run beside it, follow from these figures but have not been seen at that size.
- A file with one first answer, chunk, signpost or result of 4 KB is read whole, twice.
- Manifests that name something are still all copied before the first cut, and so are the leaves beyond one for each 512 bytes of the control leader's heap.
- Before each order that may copy, a shard's leader still opens a link to each machine of its stripe, to ask for its free disk.
