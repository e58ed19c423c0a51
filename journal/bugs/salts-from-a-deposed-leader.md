# A deposed leader could give a client the salts from before a drop

It was found by reading, and has not been seen on a cluster.

**The rule.** A client trusts its salts for a second. `drop` and `forget` wait for three, on the ground that a leader which has been replaced stops answering within two.

**Cause.** Nothing made it stop. Raft's timer ended the term, and then told the control loop. In a process that was paused or starved, that loop could run first.
A client of that coordinator's own hub could then get a dropped result after `drop` had returned.

**Fix.** The leader gives salts only if an entry that it sent in the last 1.8 seconds is committed, and otherwise first writes an empty one. No successor can have committed a drop before that entry was sent.

**Not chosen.** [Work that was set aside](../work-that-was-set-aside.md) asked Raft whether it had heard a majority lately. A reply counts from when it is read, so that left a gap.

**Test.** `DeposedLeaderScenarioTest`.

**Cost.** One commit before a call that follows two idle seconds of the whole cluster.
