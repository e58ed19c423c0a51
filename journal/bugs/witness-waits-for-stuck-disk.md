# A shard has no leader beside three sound coordinators

**Found by** a tester (a model), in `finds/record`.

**How it showed.** Of a shard's holders, one was killed, one was drained, and the disk of the third hung. The shard had no leader until the drain was undone.

**Cause.** A witness won the election. It hands over to a resting holder only if no other will be fit, and a member whose disk hangs still answers heartbeats.

**Fix.** It waits for 2 seconds at most, and then makes do with the resting one.

**Cost.** If a sound holder needs longer to catch up, the lead moves twice.

**Test.** `StandInTest.thatHolderLeadsIfTheLeaderIsLostAndTheThirdOnesDiskHangs`, in the simulator.
