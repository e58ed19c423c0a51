# `forget` filled its followers' disks

**Found by** a tester (a model), in [the fix of 14.2](14.2-commands-fill-the-disk.md).

**How it showed.** A shard's leader had 5.8 GB free, and its two followers 60 MB each. A `forget` that kept 120 MB of first answers filled both, and the cluster had no leader.

**Cause.** Only the leader's disk paced the copies.

**Fix.** Before each order that may copy, the leader asks its stripe's machines, and goes by the lowest (`StripeRoom`). It leaves out full ones that a majority can do without, since [those are rebuilt](forget-cannot-free-full-disk.md).

**Test.** `StripeRoomTest` has the rule. Only the tester's case shows that a leader heeds it.

**Cost.** A link to each machine for each such order, and a second's wait if one is paused.

**Still open.** That case now keeps its leader, but ends with 8 MB free, so calls are refused. Probably a cut frees disk only by whole files, and after a checkpoint, which the steps do not wait for. `FullDiskTest.aForgetOnASmallDiskLeavesRoomForCalls` is the expected failure.
