# A new member asked for a copy before it had saved its cluster's number

**Found by** a developer (a model), who ran the tests of replication again and again with every sync delayed.

**How it showed.** `HiddenDamageTest.aNewDiskGetsASoundCopyAndTheDamagedLeaderIsRebuilt` timed out in 3 runs of 10 when each sync took up to 150 ms. The new member logged "The copy of g0 broke off: The member is not in that cluster", waited half a second, and copied from a follower. Its copy was sound, but nobody read the leader's damaged file, which was left for the next scrub.

**Cause.** Raft follows a leader as soon as it is admitted, while the write that records its cluster is still in the queue. A request to a peer names the cluster that is on the disk, which was none. The `Fetcher` took the refusal for a fault of the leader's.

**Fix.** The `Fetcher` starts no copy until the folder has a cluster. Every peer would refuse it until then.

**Test.** `FetcherTest.aNewMemberAsksForNoCopyUntilItsClusterIsOnItsDisk` saw a copy start. With the same delays, the test above passed 18 times of 18.

**Wrong guesses.** The leader had kept enough log to need no copy, or the lead had moved. The members' logs showed the refusal instead.

**Cost.** None.
