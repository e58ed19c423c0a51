# Moving a coordinator stalled the cluster

**Found by** an independent tester, a model, whose script is lost.

**How it showed.** By the report, a coordinator was moved to a new address, and calls hung until the control leader had been restarted with the new list.

**Not reproduced.** Three tries on ca269c89, with three and five coordinators, restarted every coordinator but the control leader with the new list. All 200 calls were answered each time.

**Likely cause.** Hubs take the coordinators' addresses from the control leader, which still has the old list. If the moved coordinator takes the lead of its shard, no hub looks for it there.
In the tries it evidently never led, and we did not find out why.

**Fix.** By reading, the fix of [7.3](7.3-leader-out-of-reach.md) covers it: a member that the hubs do not reach rests, and hands over if it leads. No run confirms that for a move.
