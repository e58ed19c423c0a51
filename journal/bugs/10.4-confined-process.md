# A starved control leader kept its lead, and a sound worker was taken for starved

**Found by** the fault harness, as [a leader that stayed](starved-control-leader-stays.md), and by [a trial with half of a core](half-a-core-set-aside.md).

| Cause | Fix | Test |
| --- | --- | --- |
| A process named its cores once. One that was moved later seemed to share its peers' cores, so it had nobody to be compared with. | Each window of the pulse reads them, before its slow look at the threads. | `MovedProcessTest` |
| A starved leader had to judge itself and hand over, at seconds for each step. | Its peers judge it by its echoes (`StarvedPeers`), and a majority deposes it (`Raft.shun`) and has it set aside. This is [the earlier design](../deposing-starved-leaders.md), written again. | `StarvedPeersTest`, and one case each in `LeadershipTest` and `TriageTest` |
| A worker's own child processes counted as rivals. | Their CPU counts as its own (`Descendants`). | One case in `PulseTest` |

It differs from the earlier design in two ways. Only lateness that the peer's own loop admits counts, so a distant peer is never shunned, and no median is needed.
A member that comes to lead while it is shunned is left alone for 10 s. By reasoning, a witness would otherwise hand the lead to the only holder and depose it again, for ever.

**Result.** `bin/faults --seed 669411431 --faults starve-leader --seconds 60` kept all five promises on four cores, in one run. Its slowest short call took 9.15 s, close to the limit of 10, with the fault on a cold cluster. The trial with half of a core was not repeated.

**Cost.** An echo's answer has 16 more bytes. A process on a crowded machine lists `/proc` every 400 ms. Nothing is on the path of a call.

**Later stripes** were not watched at first, since echoes went only to the control group. Each machine of such a stripe now also times its own stripe's first shard, and judges only those peers. So a majority of a stripe, and no longer of all machines, has one set aside.
`StarvedMemberScenarioTest` shows the first, and `TriageTest` has the new threshold. It costs five small messages a second between any two machines of a later stripe.
