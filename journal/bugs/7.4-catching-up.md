# 7.4 Catching up stalled a shard, filled a heap or opened every file

**Found by** an independent tester, a model, at ca269c89.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `store/copy-from-frozen-leader` | Calls waited 79 seconds. | A copy tried its source ten times, at 7 seconds each, though another led by then. | After one failure of a source that no longer leads, it turns to the leader. Calls waited 8 seconds. |
| `store/catch-up-fills-heap` | A holder with a heap of 512 MB ran out of memory. | It kept the data of up to 1 GB of synced entries until they were committed. | `Writer` keeps the newest 16 MB, and the rest is read back from the log. |
| `store/copy-opens-every-file` | A copy never ended, and stopped the sound members. | The sender opened all of a checkpoint's files, to keep them from being deleted. | It makes hard links to them, and opens one at a time. |

**Tests.** `CatchingUpTest` covers the last two. The first has only its case, since it is a matter of time.

**Cost.** A member that is more than 16 MB behind in applying reads those entries again, mostly from the page cache. Each round of a copy makes and removes a link for every file of the store.
