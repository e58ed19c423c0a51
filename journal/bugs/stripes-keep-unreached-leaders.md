# Leaders that only their own stripes reached kept their leads

**Found by** an independent tester (a model).

**How it showed.** One coordinator's two machines each lost the other stripe. No call ended in 60 s, although a majority of each stripe was fully connected.

**Cause.** A leader counted as reached if it had links from a majority of one stripe's worth of hubs. Its own stripe gave it that, so two leaders could stay with no hub in common.

**Fix.** A hub inside a coordinator says which machine it is on, and a leader needs a majority of every stripe. A majority of all the hubs together would not do: with three stripes, a leader could lose a whole one. A separate hub counts for every stripe, so nothing changes with one stripe.

**Tests.** `ReachedMemberScenarioTest`.

**Cost.** One more message when a hub links to a member.
