# 1.3 An old folder passed for intact

**Found by** an independent tester, a model, at ca269c89 (`store/rsync-restore-passes-for-intact`, `store/old-folder-moved-back`), and by our own journal (`known/known-C1-disk-image`).

**How it showed.** Coordinator 2 was set back to before 200 results that it had saved with 1. It started with 3, and all 200 calls got second answers.

**Cause.** The only sign of an old folder was the change time of `anchor`. That file never changed, so `rsync` left it in place. A folder that is moved back, and an image, keep the time.
A member that heard from a peer of a start that it had forgotten took a new number, but stayed intact.

**Fix.** There are three independent signs now.

1. Each start touches `anchor`, so a tool that compares times replaces it.
2. A member is in doubt if a peer knows a start that its disk does not. One forgotten start has the same count as the new one, so whoever hears two starts with one count raises the seat's number above both.
3. A member counts its synced writes, and keeps the count in a file off its data disk too (`OutsideMark`). It is written before each acknowledgement, and synced once a second, so a slow system disk
   holds up no commit. A folder that is behind its mark, or has none, is in doubt. The mark is named for the address and the folder, so clusters do not share one. An empty folder takes up the old count, so a cluster can be made again in the same place.

## The schedule that is left

Take three coordinators, and two histories.

- In the first, 3 is cut off, and an image is taken of the whole of machine 2, its marks included. Then 1 and 2 save a result. Then 1 and 2 stop, 2 is set back to the image, and 2 and 3 meet.
- In the second, 3 is cut off, and 1 and 2 lose power at the moment of the image. Then 2 and 3 meet, and 1 never returns.

Every byte on 2 and 3, and every message between them, is the same in both. P4 says that they must go on in the second, so they go on in the first, and the result is lost.
It does not matter whether 3 ever restarted, since it heard nothing. Only something that saw the later writes can tell the two apart: a mark that was not set back, or a peer that holds the entries or knows of a later start.
Knotwork uses all three. The other way out is to wait for every coordinator at every start, which gives up P4 after any power cut.

A power cut also set a mark back by up to a second, [until it was synced with each commit](J5-mark-behind-after-power-cut.md).

**Tests.** `OldFolderTest`, `LostEntriesTest.anOldFolderIsInDoubtIfAPeerKnowsOfALaterStart`, the simulator's `OLD_FOLDER`, and the harness's `old-image`.
The plants `forgotten-start-passes` and `old-image-passes` take the fixes out, and are caught. The first `OLD_FOLDER` missed its plant in 500 seeds, since it cut only one link. It now leaves the member with only a minority that has fallen behind.

**Cost.** One small write for each sync, and one sync a second on the system disk for each busy group. A coordinator that has lost its marks, as in a container with no volume for them, is in doubt at that start.
If that happens to a majority at once, the cluster waits for all its coordinators, and then mends itself as after a restore.
