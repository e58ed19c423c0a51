# A worker's spare child outlived its local cluster

**Found by** `OwnClusterIT`, once, on three busy cores.

**How it showed.** `Cluster.local()` had closed, and a JVM that named its folder was still running.

**Cause.** A worker starts spare children two seconds into a run. Closing ended the worker's JVM and waited for that alone, and a child that is still starting notices only later. The process of that run was not identified. With both children paused, `down` left both at 6d27e7b0, and none with the fix.

**Fix.** Stopping a local worker also kills the child JVMs that remain in its process group, and waits for them.

**Not chosen.** To kill the whole group, or every descendant. A submitted run's watcher must live to remove its folder.

**Test.** `OwnClusterIT.itLeavesNoSpareChildOfItsWorker`, which pauses a child before it closes.
