# 7.3 A leader that could not be reached kept the lead

**Found by** independent testers, which were models, at ca269c89 (`store/unreachable-leader-keeps-lead`, `faults/leader-out-of-reach`).

**How it showed.** A leader's own port was blocked while its Raft port worked. The other two coordinators, the worker and the client were connected, and no call finished in 60 seconds.

**Cause.** Only Raft's links and the disk's speed moved a lead, and the preferred member took it back whenever Raft reached it.

**Fix.** Every coordinator has a hub, and every hub links to every member, whoever leads. So a member can count its own links, and needs no new message. One that has had fewer than a majority's
worth for 2 seconds rests, and if it leads it hands over to a follower that is not resting. If all are out of reach, the lead stays where it is.

**Test.** `LeadershipTest.aLeaderThatIsOutOfReachHandsOverUntilItIsReachedAgain`.

**Still open.** A leader that the coordinators' hubs reach, but the separate hubs do not, keeps the lead. Telling that apart needs the members to compare their counts.
