# Freeing content

[A census](census.md) has since replaced the moment with no run open. The steps in the stores are still as described here.

`forget` [kept all content](forgetting.md), so a program with large values filled the disks for good. Content cannot be computed again
from its name, and names are in many places that no coordinator sees: a client's `Ref`, a static field on a worker, three kinds of cache,
and the unsent commit of a frozen process. A result that is saved naming missing content stays wrong until it is forgotten.

## Options

None but the last was built, so there are no timings to compare.

| Option | Why not |
| --- | --- |
| Every process reports the names it holds | Names also sit in encoded arguments and in messages under way, so it needs a consistent snapshot over links that come and go. |
| Wait for the runs that were open at the start, and let new ones overlap | A call of an ended run can live on for a newer one, with old names in hand. It needs a second wait on every worker, and caches for each generation. |
| Renew content when it is read | A manifest renewed in one shard races with the cut of its chunks in another. |
| Stop the cluster while marking | An interrupted command would leave it stopped. |
| **One moment with no run open, and an epoch that every link checks** | A client that never disconnects keeps all content. |

The last has one rule, which is easy to check: links join only processes of one epoch, and a process enters a new one with empty
memory. With no run open that costs no work, and both ways of doing it existed: a hub drops its links and its cache, and a worker starts
its JVM again. The cluster is never closed, since only the moment has to be quiet.

## Why it is safe

`store/forget/Forgetting` has the three steps. After the epoch begins, a name can come from a result that is not retired, which the trace reads,
or from storing content, which makes a new copy of whatever is retired. Each way around that has its own guard.

| Race | Guard |
| --- | --- |
| A writer is told that old content is there, just before it goes | A writer asks for a chunk's *receipt*, which a retired chunk lacks. A reader asks for the chunk. The receipt also ended the download of a chunk just to learn that it exists. |
| A client uploads before its run opens | An upload waits for `Opened`. The control leader opens no run while an epoch is on its way to disk. |
| A frozen worker or client wakes | It names its epoch first on each link, and is turned away. |
| A cut-off hub commits a result with old names | Each shard closes its links and drops its queue, and then appends the entry up to which the trace reads. |
| A deposed leader that has retired nothing serves a new hub | `Leading` says which epochs a shard can serve. |
| Names across shards, and `Ref`s in `Ref`s | Kept content is copied to the log's end, where the trace meets it. No shard cuts until all have run dry. |
| A sweep stops between shards, and the next `forget` keeps a manifest whose chunks are gone | Each cut records the swept time. Content from before the highest such time is never kept again. |
| A second `forget` drops results that the first has yet to trace | Tickets. The second takes over each shard before it cuts, and the first checks after every page. |
| A new leader, or a replica that is behind | All state is in the log and the checkpoint, and each order begins by appending. |

Copying as the mark needs no memory for a set of names, of which there can be one for each result. Its price is room for a second copy
of the old content that stays. Each log file has a flag for whether it names anything, so the nightly model's logs are hardly read.

## What checks it

- `ForgetTest` has a case for each race in the stores, and `EpochScenarioTest` for those in hubs and leaders.
- `ForgetModelTest` lets runs store, save and read nested `Ref`s at any entry of forgettings that fail, change leader and overtake each
  other. After each cut it reads all that is named, and at the end nothing may be left.
- `ForgetContentTest` has real processes: a frozen worker with a `Ref` in a static field, a connected client, and a killed leader.

With one guard taken out at a time, the model failed on 44 of 60 seeds without the second fence entry, 34 with one round of tracing, 3 with
the fault below, and 2 without the swept time. Without the check of tickets it failed on none, so that rests on `ForgetTest`.

By hand, on five coordinators with a separate hub and two workers, on 4 cores of a busy machine: five times, `forget --older-than 0s` freed
162 to 243 MB while two runs began that stored much of it again, and a different coordinator was killed. It took 8 to 11 s, which includes
waiting for the last run to end. All 25 outputs matched plain Java, 10 of them after a full restart. A last `forget` left under 1 MB on each disk.

## Wrong guesses

- I took any copy that is not retired for a kept one. But a run can write a manifest again after the fence, beyond where the trace ends,
  without writing what it names. Its chunks were then freed under a young result. A review of the code found this, and neither the model
  nor the runs above had: no process in them stored again what it had read. A keep now extends the trace over such a copy.
- I first answered a read from retired content before the ordinary look-up, if anything was retired. A retiring between the two would have
  left the reader waiting for a chunk that was there. It now looks after the miss.
- The first real-process test told old from young by an age in seconds. On a busy machine the command started too late, and forgot both.
