# `forget` freed nothing on a full coordinator

**Found by** a tester, which was a model. The whole cluster went on refusing calls, in three runs of three.

**Cause,** by reading. That member needs room to log earlier entries, or to copy a checkpoint, before it can free anything.

**Fix.** It gives up its folder and copies afresh, once its peers' state is smaller by a segment, and a majority of the cluster have the state with all that was committed. So no confirmed entry has fewer copies than were promised.

**Not chosen.** A spare file would be used up by the entries that the member missed, which come before the cut.

**Test.** `KeptDataTest.aMemberOnAFullDiskIsRebuiltOnlyOnceItsPeersHoldLess`. The tester's run was not repeated.

**Cost.** The protocol between coordinators is version 8.

## With five coordinators

The two other holders are no majority, so the full one waited for ever. It now asks a witness that has room to copy the state (`STAND_IN`), and gives up its folder once that one has. The witness drops its copy when the holder is back.
To give up the folder at once would have left two copies, where the brief allows two more crashes.

**Test.** `WitnessTest.aHolderOnAFullDiskIsRebuiltOnceAWitnessHasCopiedTheState`. On five real coordinators with 400 MB of results and one full disk, `forget` left that one with 381 MB free and the cluster healthy, in one run.

**A twin, found by reading.** A copy is installed by two renames. If the second failed and the new folder was then discarded, the member came up blank although its old folder was whole. It now takes the old one back (`OldFolderTest.anInstallThatFailsBetweenItsRenamesKeepsTheOldFolder`).

**Cost.** One more copy of the shard, after it has shrunk. The protocol between coordinators is version 9.
