# Empty coordinators outvoted a restored one on the number of shards

**Found by** an independent tester (a model).

**How it showed.** A backup with 6 shards was restored on machines whose default is 3. The two empty coordinators chose 3, and the one with the only copy halted at every start.

**Cause.** An empty coordinator asked once, and guessed if nobody answered. One that waited at the upgrade gate did not answer. Any majority could then stop a member that differed.

**Fix.** The gate answers. A coordinator that was given no `--shards` asks each second until it has joined, and starts itself again if one that has joined gives another number. Empty members no longer stop one that has joined. Waiting for all peers before choosing was rejected, because a coordinator that does not listen cannot tell clients why there is no leader.

**Tests.** `ShardsLeftOutTest.emptyCoordinatorsThatStartFirstGiveWayToARestoredOne` and `RefusalTest.emptyCoordinatorsWithOtherGroupsDoNotStopOneThatHasData`.

**Cost.** None once a coordinator has joined.
