# 7.3 A leader that could not be reached kept the lead

**Found by** independent testers, which were models, at ca269c89 (`store/unreachable-leader-keeps-lead`, `faults/leader-out-of-reach`).

**How it showed.** A leader's own port was blocked while its Raft port worked. The other two coordinators, the worker and the client were connected, and no call finished in 60 seconds.

**Cause.** Only Raft's links and the disk's speed moved a lead, and the preferred member took it back whenever Raft reached it.

**Fix.** Every coordinator has a hub, and every hub links to every member, whoever leads. So a member can count its own links, and needs no new message. One that has had fewer than a majority's
worth for 2 seconds rests, and if it leads it hands over to a follower that is not resting. If all are out of reach, the lead stays where it is.

**Test.** `LeadershipTest.aLeaderThatIsOutOfReachHandsOverUntilItIsReachedAgain`.

## A leader that only the separate hubs could not reach

It kept the lead, since the coordinators' own hubs made up its count. The separate hubs sent their workers to those after 5 seconds, so calls hung only where workers could reach none of them.
A worker could also be sent back and kept for 3 seconds more, which [is fixed](7.1-lost-work-waits.md).

**Cause.** A member with no link from a separate hub could not tell a cut from a cluster that has no such hub.

**Fix.** A separate hub that has missed some member for 3 seconds says so to the others, and the word goes on through the coordinators' hubs. A member that hears it and has no separate hub rests, as above.
The word does not depend on who leads, so the preferred member does not take the lead back while the cut lasts.

**What we turned down.** Comparing the members' counts of links would draw every lead to a coordinator that one stray hub reaches. A hub that reaches only a minority says nothing either:
those may all be witnesses, and the holders would then all rest, and keep a leader that nobody reaches. A leader that some separate hub reaches stays too. In both cases a hub without a leader sends its workers elsewhere, as before.

**Tests.** `UnreachedLeaderTest` was the expected failure, and now asks for the shards' leads too. `MissedMemberScenarioTest` has the word's way and its end on a made-up clock.

**Cost.** There are two new messages. While a coordinator is down, each separate hub sends one a second to each member.
If the last separate hub dies with its word under way, every member believes it for 5 seconds. They then all rest, so no lead moves.

## A leader that another separate hub reaches

**Found by** an independent tester (a model), after 9290fac0 (`other-hub-keeps-lead`).

**How it showed.** Workers could reach only separate hubs. A shard's leader and one hub lost their links to the other hub, the workers and the client, while the coordinators still reached each other.
No call ended in 45 seconds, the client was told nothing, and `health` said degraded. With the leader's hub dead, the answer came in 7 seconds.

**Cause.** `SeparateHubs.heard` takes a member for missed only if it has no link from any separate hub. A link from a hub that no worker reaches is enough to keep the lead.

**Fix.** A hub's word names the members that it misses, and says whether it has workers. Each coordinator's hub hears all such words, and tells the same members to stand back (`MissedMembers`).
To rest every member that some hub misses would not do, since hubs that miss different ones could rest them all, and no lead would move. So it heeds only as many hubs as leave a member with the state, those with workers first.

**Tests.** `UnreachedLeaderTest.aLeaderThatOneOfTwoSeparateHubsCannotReachHandsOver` was the expected failure. `MissedMemberScenarioTest` had a case that required the bug, which now requires the opposite, and has two more for hubs that disagree.

**Cost.** One stray hub can keep two coordinators from leading. If no holder is reached by every hub, the hubs that are left out send their workers elsewhere, as before.
