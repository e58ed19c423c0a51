# A worker's next JVM could not find a cluster that had moved

**Found by** an independent tester (a model).

**How it showed.** All three coordinators were moved in turn, which restarts no worker. When a worker's JVM was later replaced, the new one dialled the three dead addresses for ever.

**Cause.** The addresses that a worker had learnt were only in its heap, and the supervisor repeats the first command line.

**Fix.** The worker keeps the latest directory in the memory that it shares with its supervisor, and the next JVM adds that to its list. The manual now says to change the list for workers and clients too, since a new process has nothing else.

**Tests.** `ReplacedJvmTest.itFindsAClusterThatHasLeftEveryAddressThatTheWorkerWasGiven`.

**Cost.** 16 KB of shared memory for each worker.
