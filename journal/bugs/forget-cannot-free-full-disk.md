# `forget` freed nothing on a full coordinator

**Found by** a tester, which was a model. The whole cluster went on refusing calls, in three runs of three.

**Cause,** by reading. That member needs room to log earlier entries, or to copy a checkpoint, before it can free anything.

**Fix.** It gives up its folder and copies afresh, once its peers' state is smaller by a segment, and a majority of the cluster have the state with all that was committed. So no confirmed entry has fewer copies than were promised.

**Not chosen.** A spare file would be used up by the entries that the member missed, which come before the cut.

**Test.** `KeptDataTest.aMemberOnAFullDiskIsRebuiltOnlyOnceItsPeersHoldLess`. The tester's run was not repeated.

**Cost.** The protocol between coordinators is version 8.

**Limit.** With five coordinators, the two other holders are no majority until a witness has copied the shard. Until then only the operator may empty that folder, since that counts as a lost disk.
