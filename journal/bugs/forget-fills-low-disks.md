# `forget` filled its followers' disks

**Found by** a tester (a model), in [the fix of 14.2](14.2-commands-fill-the-disk.md).

**How it showed.** A shard's leader had 5.8 GB free, and its two followers 60 MB each. A `forget` that kept 120 MB of first answers filled both, and the cluster had no leader.

**Cause.** Only the leader's disk paced the copies.

**Fix.** Before each order that may copy, the leader asks its stripe's machines, and goes by the lowest (`StripeRoom`). It leaves out full ones that a majority can do without, since [those are rebuilt](forget-cannot-free-full-disk.md).

**Test.** `StripeRoomTest` has the rule. Only the tester's case shows that a leader heeds it.

**Cost.** A link to each machine for each such order, and a second's wait if one is paused.

## The cuts freed nothing

The case then kept its leader, but ended with 8 MB free, so calls were refused. The guess that steps outran the checkpoints was wrong, since a cut's entry takes one.

| Cause | Fix |
| --- | --- |
| The store's files are also the replicated log's, which kept its last 64 MB until it was idle. | An entry that retires or cuts has the log drop what every member has. |
| The log's last file is never dropped, and a forgetting's small entries never filled it. | Such an entry ends its file, if that holds a 32nd of the usual size. |
| A file goes only when all that stays of it is copied, and 32 MB is more than a small disk's reserve. | A file is at most a quarter of the reserve (`DiskReserve`). That changes only disks of under 2.5 GB. |

**Not chosen.** To punch holes in files needs native code, and would damage the log that shares them.

**Result.** In the tester's case the followers go from 60 MB free to 46 at the least, and end with 98. `FullDiskTest.aForgetOnASmallDiskLeavesRoomForCalls` now passes, and also requires health.

**Cost.** One more checkpoint for each shard and pass.

**Still open.** Manifests and chunks of under 512 bytes are all copied before the first cut, since the copy is the trace's mark. And the log keeps up to 256 MB of each shard for a member that is down.
To give up the trace when room is short would leave a full disk with no way to free content. `FullDiskTest.aForgetNeedsNoRoomForAllTheSmallRefsThatStay` is the expected failure.
It showed the bug on three cores and not on 32, probably because the room that the logs give back at the start depends on how they were written.
