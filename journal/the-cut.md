# What a cut costs, step by step

## The problem

Two of five coordinators, with the control leader, a quarter of the hubs and a fifth of the workers are cut off silently for 30 s of the night. No call should wait over 5 s, and the run should lose 5% beyond the capacity lost.
[Earlier nights](a-storm-of-leaders.md) stalled for 17 s. We read the logs and samples of one whole night at fac5c5c8, on 100 workers, 25 hubs and 14 stripes. All figures of real machines below are from that one run, **before** the changes.

| Seconds from the cut | Step | Least | It took | Work lost, in seconds of an uncut worker |
| --- | --- | --- | --- | --- |
| 0 to 2 | Silence, and the election of 56 shards and control | 1.55 s, if a pause of 1.5 s is to depose nobody | 1.7 to 2.2 s | 1.3 |
| 2 to 5 | Hubs and workers repeat two fifths of 10 million keys, and 19 workers change hub | About 0.5 s, at the servers' usual cost for a message | 3 s | 2.5 |
| 5 to 30 | Three machines lead ten shards | 4, 3 and 3 leads | **6, 2 and 2** | 6, at 76% of the earlier rate |
| 30 to 36 | The returning machines catch up at 210 MB/s each, with 0.2 idle cores | See below | 6 s | 4.5 |
| 33 | The control lead goes back, and is given away 3 ms later | None | Two more elections, and two shards move twice | Within the above |
| 40 to 44 | 36 shards and control are handed back within a second | One repeat | 4 s | 2.6 |

So the stall of 17 s was gone already, and the night lost about 19 s of 314 beyond its workers. An analyst waited up to 8 s near the cut, and 15 s long after it.
In every dip the slots were idle for the workers' budget, which counts late answers, and no loop was full on average.

`bin/simulate cut-night` has the same cut, with a cost for each message. On 20 workers it stalled for 1.75 s and then ran at full rate, also before the changes. So the protocol has no waits in series to speak of.
What the real repeat adds is CPU. The compilers took 0.3 cores on every kind of machine in those seconds, since that code had never run. The simulator has neither compilers nor logs.

## The changes

**None has been timed by itself.** The gains are arithmetic, and the next section has one run with them all.

| Change | Why | Expected |
| --- | --- | --- |
| After a shard's preferred member, its holders stand from the last (`Placement.turn`). | The next seat inherited from both lost neighbours. Now any two losses leave 4, 4 and 2 leads, and the control lead goes to the machine with 2. | Up to 4 of the 6 s |
| Caches outlast a change of leader (`Upstream.hasAllResults`). | Each new leader of any shard emptied every worker's cache. Leads also move for load, about once a second all night. | Not known |
| A machine is offered no lead while any of its groups is behind, leaderless or out of the hubs' reach (`Arrears`). | The control group catches up first, when the machine is fullest. | Two moves of the control lead |
| Hubs tell a new control leader which calls they have (`Dealt`). | It dealt all 1.5 million again, with the lost ones scattered among them. The client's allowance, which counts dealt calls, also began from nothing. | Those duplicates |
| A hub hands no calls back before a new control leader can say that all hubs miss a shard. | That leader says nothing while it hears the hubs, which can take longer than the hub waited. | Found by reading |
| Hubs keep their workers while no hub has some shard's leader. | In the ninth night, all went to three coordinators' hubs, for 45 s. | It did not recur in this run. |
| Amid steps of under 0.5 ms, 32 lost calls a second for each slot go first (`LostWork`). | A lost call's calls cannot be rows. A worker that only changes hub leaves 15,000 lost tasks. Those that were named, may have been running or are long still all go first. | Found by reading |
| A worker tries three of the workers' hubs before any coordinator. | A coordinator's hub has it repeat everything, and then sends it on. | One repeat for most that move |
| A log is kept for an absent holder up to 1 GB, where it was 256 MB. | A shard logs 256 MB in 30 s at 17 million results a second, so a better cut would have ended in copies of whole shards. Holders' stores share those files. | No copy in this run |

**Why a cache may stay.** It was emptied because the last leader may have retired results without a word, and because the coordinators may have lost data or started over.
The greeting now shows what is retired, and a term shows its era. For a fresh start, the hub asks that the new leader's link was open before the last leader's last word. A retirement that is heard from a member not yet taken up spoils that too.

## One run with them

Four stripes and 28 workers had the same kind of cut. Early in it they made 3.3 to 4.2 million results a second of a possible 5.3. Then one remaining machine's disk stood still for 7 s and for 4, which stops a stripe that has lost two.
So the run says little about rates, and an analyst waited 10 s. The control lead moved once each way. The logs showed two faults, whose fixes have not run on separate machines.

| What showed | Cause | Fix |
| --- | --- | --- |
| Leads went by chance, and control to the only holder of two shards. One machine led five. | We had assumed that members stand in turn after a silence. They do once they shun the leader, but a random timeout mostly came first. | Each seat has its own part of the timeout's range (`SuccessionTest`). |
| At the heal, two shards had no leader for 3.6 s. | That holder gave them to a member that had just returned, since it was the furthest of those that would lead. A hand-over takes no entries while its successor catches up, and then gives up. | A leader that should not lead waits for a successor that is in step (`LeadershipTest`). |

The hand-back of the control lead still idled the slots for a moment, 10 s after the heal.

## Not built

| Idea | Why |
| --- | --- |
| Pacing the catch-up | The bytes are the same, and the fullest leader has no slack to send them in. At twice the log's rate it would send as much as in the burst, for 30 s. Six seconds at a fifth of the rate cost about what 30 s at four fifths do. It would shorten the analysts' waits. |
| Sending returning witnesses only headers | It saves a quarter of the catch-up, and puts a new condition on who stands in. |
| Spreading the hand-backs over ten seconds | It would save perhaps 1 s, since the leads stay uneven meanwhile. |
| Granting sections' claims during a new leader's hearing | A move for load is no fault, and a duplicate could then run twice. |
| Slicing a worker's repeat and a cancel, and a hub's search | In this run no scheduler or hub averaged over 0.8 of a core in any second of the repeats, and no link closed for it. A cancel still closes all of a run's calls in one turn. |

Our first guess was that lost tasks filled the schedulers. A rehearsal on four cores did not show it: a hub sends a quiet worker's calls up after 1.5 s, when the control leader is gone too, so few were ever marked as lost.
That rehearsal showed little else, since its eleven JVMs were still compiling.

## Lost work in a series of losses

The changes gave `restarts` new histories, and seed 53 then broke the ten seconds. [Its causes](bugs/unheard-start.md) were older.
The miss of 10.55 s in [the round of upkeep](upkeep-in-the-harness.md) was not reproduced, since the harness needs more cores than we had.

`restarts` still misses on about one seed in a hundred: 224 of seeds 201 to 300, where a worker is the third to be lost in 8 s, and its call has a new holder after 3 s but no slot. It was not traced further.

## Pauses

`bin/faults --seed 350295 --faults pause-worker,pause-hub --seconds 60` ran once with these changes and once at fac5c5c8, on four cores, which are too few. **P4 and R1 broke in both:** 18 calls ran twice, against 20 before. The other promises held.
With the changes, no node was lost and no lead moved under the load. The repeats that we read were all of parents, each on one worker and in another copy of the program. In the one that we followed, each began just after the last had ended.
So the pauses may not be their cause, but that was not traced.
