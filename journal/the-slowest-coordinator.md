# The slowest coordinator

## The problem

[The third night](where-the-nights-time-goes.md) made 10 million results a second where 23 are needed, and its analysts had a median of 2.1 s and a p99 of 32.
[An older build](the-whole-night.md) had made 26.6 million on 620 cores. We read that night's samples again, machine by machine, and then tried each suspicion in the simulator.

### What differs from the night of 151 s

| A coordinator | The older night | The third |
| --- | --- | --- |
| Cores, and how many were busy | 6, 3.2 | 4, 2.5 |
| Results a second in its two shards | 380,000 | 143,000 |
| A shard's thread | 0.30 of a core, or 1.6 µs a result | 0.25, or 3.5 µs |
| Cores left for a third lead, a slow processor or the host | 2.8 | 1.2 |

The line through those two points has **2.1 cores of fixed cost, and 3 µs for a result.** So the build had not become slower. The smaller machines had lost the slack that had hidden the fixed part. The machines differed too, so this is rough.

A closed loop always queues at its fullest server. For the first 300 s, some machine had under 0.3 idle cores at every look, where the median had 1.3.

| Seconds | Machine | Why it was full |
| --- | --- | --- |
| 0 to 130 | One of the third stripe, with two or three leads | A slower processor: applying took 0.18 cores, against its peers' 0.10. It lost little to its host, so it was rightly never set aside. |
| 100 to 300 | Three of the first stripe in turn, with three or four leads | One machine was spared for control, and another set aside. Ten leads on three machines cannot be better than 4, 3 and 3. |

The control leader's machine used 2.7 cores and sent 6,800 packets a second with no shard to lead. So sparing it was right, and the first stripe needs larger machines.

**One slow shard cannot be kept from stopping the others.** Keys fall evenly, so every map has a share at each shard, and the rate of the whole is the slowest one's times their number.
A wider window only outlasts a pause. What can be done is to give that machine less, to make all of them cheaper, and to let small calls pass.

## Where 32 seconds came from

The workers had 6.5 million claims under way, and ordinary trips account for about 1.2 million. The rest stood at the slowest machine, which is 15 to 25 s of its work.
The analysts' waits had a second hump at just those times. So they did queue there, though [they were meant to pass](passing-the-bulk.md), and did in the simulator's `full-shard`.

The simulator had no collector. **Real workers paused for about a second in every seven.** One such pause, added to `full-shard`, left small calls unanswered after 10 s. It had three causes, each found behind the last.

| Cause | Change | The longest small call then |
| --- | --- | --- |
| A hub tells every shard that a worker is late. That message was not listed in `Precedence`, so it was a fence, and all behind it waited for the whole line. | News of a worker waits in line with its sections, and is passed with them. Alarms pass. | Still over 10 s |
| A worker that has just woken counts as late for up to 100 ms. The hub turned its claims into watches, and later into claims again, which were no longer hurried. | Hearing from a worker ends its lateness. A key that was asked for in a hurry stays hurried, at the hub and at the shard. | Not run alone |
| Beyond 8 MB a line is served whatever the time, to slow the sender. But nothing slows a trunk, so the queue only moved to the shard's inbox, where nothing passes. | A shard's lines may hold 256 MB. | 1.2 s, of which the pause is 1.0 |

We had expected the first to be all of it. The scenario fails again if the third change alone is taken out.

**Why the new order is sound.** News of a worker concerns only what that worker holds through sections, and keeps its place among those. A hurried claim that passes it is told to wait, and is granted when the news is read, just as if it had come first.

## Packets, wake-ups and entries

These are for one coordinator of 70 and one hub of 30, each second. The totals were measured, and the parts are by arithmetic. The least is what the bytes need at 23 million results a second, in packets of 48 KB, beside the analysts' own.

| | The third night | Least | Now, by arithmetic |
| --- | --- | --- | --- |
| Hubs' frames to a coordinator | 1,700 | 700 | 800 |
| Its answers and their acknowledgements | About 3,200 | 700 | 800 |
| Raft, where each message also has a bare acknowledgement | 700 to 1,000 | 900 | 900 |
| Heartbeats between coordinators' idle hubs and other stripes | 550 | 0 | 550 |
| **Packets that a coordinator sends** | **4,700** | **1,600** | **2,300** |
| Times that a shard's thread is woken for requests | 900 | 25 | 250 |
| **Packets that a hub sends** | **7,500** | **3,500** | **4,500** |

A worker's window is 250 ms of its work at the night's rate, and a trip took 60 to 100. So there is time to spend.

| Change | What it does | Measured |
| --- | --- | --- |
| `Rounds` | A hub keeps the bulk of a steady run for 0.6 ms for each machine, up to 40 ms. A round is at most a 32nd of the time for which bulk has flowed, and there are none below nine machines. | In the simulator, with one hub, three workers and 40 machines, the hub's frames fell from 5,000 a second to 2,600. |
| `Rhythm` | A switchboard gathers a round's frames for 3 ms, and answers once, after 9. | Part of the same |
| `Linger` | One impatient value among thousands from 16 or more workers narrows the gap between entries to 40 ms. It used to end the gaps. | A unit test only |
| `Committer` | Beside small calls a shard had two entries of 256 KB under way. At the night's 19 MB/s, that needs every group's trip to be under 27 ms. It may now have what it saves in 100 ms, up to six. | With trips of 60 ms, a scenario saves all of 19 MB within 1.6 s, and 12 MB with two entries. |

The last costs small calls up to 100 ms at a shard whose disk is full, where they waited for 512 KB.

**Rounds first cost 3% of the rate** in that simulation, where the slots were the limit: 152,000 calls a second against 156,500. Grants came in lumps, and a lump of parents is used up at once. A window now covers four mean trips between machines, and the rate is 157,000.

Our first plan was a dearer frame in `FrameBudget`, priced by its patience. But patience is a quarter of the trip, so on a cluster that keeps up it would have stayed low. And a link sends early whenever its peer's patience falls, which
on a trunk happens at every other frame. That may be why `Rhythm` had saved so little. Bulk is therefore kept above the link.

| Not built | Why |
| --- | --- |
| One append for all the shards between two machines | Two machines share two to four groups, whose entries are already 256 to 512 KB at the night's rate. |
| One sync for a machine's logs | Marks took 0.07 cores and disks were a quarter busy. Writing costs by the byte. |
| Slower heartbeats for idle hubs | About 0.1 of a core, and every rule about silence would need a second set of times. |

## Leads by load

A coordinator whose cores have under 12% to spare for 3 s asks the other holders of its shards how much they have. It gives one lead to the roomiest, if that would be left with more than it has itself (`LeadSharing`).
The lead returns only when its usual machine has room for it. Moves are 4 s apart, and further each time. It is an ordinary hand-over, so nothing of Raft's safety rests on it.

Counting leads was the simpler rule, and would have helped in neither case above. Having the control leader decide would have made the busiest machine busier.

With real processes, one coordinator shared a core with a busy loop under a flood of 200,000 results a second. It gave up its lead 6 s after the flood began, and the flood lost about 0.8 s.
It was handed the lead back once while still full, and gave it up again 4 s later. A machine that did not answer had counted as roomy, which may be why, and no longer does.

## A quarter of the night

Does all this hold on separate machines? There were 24 workers of 8 cores, eight hubs of 4, and three stripes with `--shards 10`, the first of 6 cores and the others of 4. So the servers had 102 cores.
The 60 analysts ran for the first 135 s. From 57 s, two coordinators, two hubs and five workers were cut off for 30 s. A few lines that are not in the product counted frames and entries. This is one run.

**It took 288 s against a goal of 180,** with the right digest. Its hosts were much busier than the third night's: they took half of the time of three hubs and four coordinators, and an eighth of the workers'.

| Under way, with no analysts | The third night | This one |
| --- | --- | --- |
| Results a second for each worker | 96,000 | 156,000 |
| A coordinator of 4 cores: results a second, busy cores, packets | 143,000, 2.5, 4,700 | 250,000, 2.3, 2,800 |
| A hub: the same | 330,000, 2.1, 7,500 | 470,000, 1.7, 3,700 |
| The servers' CPU for a result | 24 µs | 13 µs |
| Idle cores of the fullest coordinator, and of the median one | 0.15, 1.3 | 0.4, 0.8 |
| An analyst's median and p99, beside the night | 2.1 s, 32 s | 2.4 s, 5 to 11 s |

The clusters differ in size and the builds in much else, so no change has a figure of its own here. Nine in ten of a hub's frames to coordinators left in rounds, and each got one answer.

**No one machine set the pace.** Leads moved 44 times for load, until those with whole cores led up to four shards, and those that their hosts starved led none. Once, three machines gave a lead to the same taker within 80 ms.
A giver now reserves the room first. The workers had 1.7 idle cores of 8, so servers that cost nothing would have given about 205 s. A worker's scheduler took 0.75 to 0.87 of a core while five slots were busy.

**An entry took 38 ms on average,** and 63 at the ninth decile. So two entries under way would indeed have held a shard to 13 MB/s.

**The analysts no longer wait in the lines, and the goal is still missed ninefold.** The second hump is gone. A level takes 190 ms.

| Part of a level | ms | How we know |
| --- | --- | --- |
| The path when idle | 28 | Calls after the night took 335 ms. |
| The log, beside 100 MB/s of writes | About 50 | The entries' times, and a wait for room |
| The worker's pauses | About 10 | Their median was 162 ms. |
| Eight crossings between machines that wait for their cores | About 100 | **Not measured.** It is what remains. |

A run's calls stay with the worker that first loaded it. For the first minute, four fifths of them so passed through one hub, which had half of its cores taken.
A worker's report of its certificate had become a fence meanwhile, and no longer is.

**The cut cost 19 s, of which the lost workers account for 6.** All groups had leaders after 2.8 s. But the slots stayed a fifth as busy for 12 s more, while schedulers, hubs and shards were nearly full and few results were saved.
Every worker repeats its keys to twelve new leaders by key, and the new control leader deals all unanswered calls again. We did not tell those apart.

## The gates

Sections had added a third gate, and with it a shard's limit had risen from 96 to 144 MB, and a test's bound with it. Small values now have 20 MB by key and 20 in sections, so the three add up to the 80 MB that two had.
A worker of the night needs about 30 KB of its 200.

## Twelve idle levels

Five coordinators, a hub and a worker shared four cores, each in a network of its own. Each figure is the median of 40 calls, in one run.

| ms | The first 40 calls | Calls 121 to 200 |
| --- | --- | --- |
| No delay | 179 | 71 to 75 |
| Each packet held for 1 ms | 321 | 236 |

So the 62 round trips take 164 ms, and the nodes' own time is 72, or 180 while they are cold. Direct links would leave 38 trips, or about 160 ms in all. **The goal of 130 needs those and a halving of the nodes' time,** and neither is built.

## What stands in the way

None of this was timed against the old build on one machine, where there are no rounds. A dependent call inside a busy run was not worked on, and stays at [three times the idle one](a-series-of-calls.md).

- A small call that needs a key which the night has already claimed waits for the night's commit, in the night's line.
- A census and a retirement are still fences, so forgetting beside a full shard holds up small calls there.
- Small calls share logs and machines with the night. Twelve entries of 38 ms are already twice the goal, so it needs a log of their own or servers with much more slack.
- Each new leader empties every worker's cache of results, and a move for load is one more such.
