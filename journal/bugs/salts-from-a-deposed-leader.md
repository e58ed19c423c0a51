# A deposed leader could give a client the salts from before a drop

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

It was found by reading, and has not been seen on a cluster.

**The rule.** A client trusts its salts for a second. `drop` and `forget` wait for three, on the ground that a leader which has been replaced stops answering within two.

**Cause.** Nothing made it stop. Raft's timer ended the term, and then told the control loop. In a process that was paused or starved, that loop could run first. So could the thread that reads Raft's replies, and a reply from before the pause renewed the lead.
A client of that coordinator's own hub could then get a dropped result for up to a second after `drop` had returned.
The window was narrow, since an election took 1.5 s and links close after 4 s of silence. Peers now depose a silent leader after 0.8 s, and a starved one whose links never close.

**Fix.** The control leader asks Raft at each query whether it has heard a majority within two seconds. If not, it leaves the query, which the hub repeats to the next leader. Raft makes the same check before it takes a message, so a lead that has run out stays so.

**What remains.** A reply counts from when it is read. A leader would have to read one late, by under two seconds, and then fail to read the vote request behind it while its control loop goes on answering.
To close that, an append would have to carry its time of sending. A write to the log for each query would be exact too, but would add a sync to every call that follows an idle second.

**Tests.** `DeposedLeaderScenarioTest` and `VotingTest.aReplyThatWaitedOutAPauseDoesNotRenewTheLead`.
