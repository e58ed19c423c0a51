# A submitted run's cut output passed for whole, if its disk was full only briefly

**Found by** a model, by reading, as a limit of [an earlier fix](submitted-output-not-whole.md).

**How it showed.** A `PrintWriter` hides a failed write, and the run ends with status 0. The test has one write to `/dev/full`, which fails as a full disk does and which no look at the disk can see.

**Cause.** `DiskWatch` polls the free space. It allows for any writer's speed, but a neighbour's `fallocate` takes no time, and the watcher can be paused.

**Fix.** The patched JDK reports each new `IOException`. If native code in `main`'s JVM makes one for a full disk or a spent quota, `main` removes a file that its watcher looks for, which takes no room. The attempt is then lost, and another starts.
An exception that the program itself makes with those words does not count.

**Cost.** One call for each `IOException`. A `main` that copes with some other full disk is started again too, and fails after 12 attempts.

**Limit.** A process that `main` starts is still covered only by the polling and by its own exit status. To see its failed writes would take tracing it.

**Test.** `SubmittedFolderTest.anAttemptWhoseWriterHidAFullDiskIsRepeated`.
