# J5: after a power cut, an image from its last second passed for intact

**Found by** reading, in [the fix of 1.3](1.3-old-folder.md). No cluster has shown it.

**Cause.** The outside mark was written before each acknowledgement, but synced once a second. A power cut set it back, and it then vouched for an image that lacked acknowledged entries.

**Fix.** The mark is synced before the acknowledgement. The thread that synced it is gone.

**Not chosen.** A mark that is synced ahead, as a bound, would put every member in doubt after a plain power cut. For the same reason it cannot be synced at the same time as the log.

**Test.** `OldFolderTest.anImageFromJustBeforeAPowerCutIsInDoubt`.

**Cost.** A commit takes three syncs in a row in place of two. Such a sync took 0.18 ms at the median of 300, on a shared virtual disk. A slow or hung disk under the marks now holds up that member, as its data disk would.
