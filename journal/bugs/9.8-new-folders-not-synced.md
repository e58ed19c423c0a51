# 9.8: Only the last level of a new folder was synced

**Found by** a tester, which was a model, under `strace`. No loss was shown.

**Problem.** `--dir a/b/c` made three folders and synced only `b`. A name is durable only once its parent is synced, so a power loss could take `a` away with all the confirmed results in it.

**Cause.** `Files.createDirectories` syncs nothing. Only the store had a function that did, and that was private.

**Fix.** That function is now `values/DurableFolders`. Mending `DataFolder` alone would have changed nothing, since `Coordinator` and `up` make the folder before it does.
They all use it, and so do the members' folders, the control group's state, the folder of outside marks and the credentials, whose own folders were not synced either.
A checkpoint that is being gathered is synced as a tree before it is used. Caches and logs can be made again.

**Test.** `DataFolderTest` records the JVM's syncs, and failed with only the last parent synced.

**Cost.** One sync for each folder that is made.
