# A cliff at the log

## The problem

[The eleventh night](where-the-nights-time-goes.md) fell from 19 million results a second to 13. At nearly every look one or two coordinators held the rest up, for minutes on end. Their disks were two thirds idle, and their shards' threads had a third of a core each.

One of them led a single shard, which held about 300,000 claims. That is the usual 80,000, and the 16 MB of commits at which a shard stops granting. So the queue stood in front of the Raft log.

Beside small calls, a shard could have under way what it saved in 100 ms, in two to six entries of 256 KB. We had meant that to follow the rate. But if a trip takes longer than 100 ms, such a rule allows less with each trip, until it is down to two entries.
It was worse than that, since it counted entries, and a hurried commit's entry is nearly empty. With a few of those under way, trips of 50 ms were enough.

A commit waits for the slowest of three holders, so one busy machine did this to six shards. That is why the night had always been faster once the analysts stopped.

## The change

The limit is now in bytes, and is what the shard has saved in about the last 400 ms, from 512 KB to 4 MB. Entries grow with it, so a shard that is behind makes fewer and cheaper ones. A hurried entry may always leave if no other is under way.

The price is for a disk that is really full: a small call can wait 400 ms there for the entries ahead, where it waited 100.

| Not taken | Why |
| --- | --- |
| A limit from the least recent trip, as in BBR | The least trip on these machines is 10 ms and the usual one 50, so it would make the same cliff. |
| A limit from the mean trip | It grows with the queue that it allows, so it needs a cap, and is then this rule. |
| A log of their own for small calls | First-value-wins would span two logs. |

## What it gained

A seventh of the night's cluster ran 100 scenarios beside the analysts, with the old rule and then the new, once each. The second run also kept its caches through changes of leader, of which there were 12.

| Seconds 25 to 60 | Before | After |
| --- | --- | --- |
| Commits waiting at the three worst machines' shards | 1.7, 2.4 and 3.1 MB | 0.2 MB at all |
| Entries a second in a shard | 73 | 47 |
| A worker's late claims and commits | 6,500 | 990 |
| MB a second that a shard saved | 13.0 | 14.6 |
| The whole run | 79 s | 73 s |

With 10 coordinators, few are slow at any time. The gain should be larger with 70.

## Leads

The same night showed two faults in [moving leads by load](the-slowest-coordinator.md#leads-by-load).

- **A machine that set the pace did not count as full.** One was 1.8 times as slow as its peers, and kept both its leads for 150 s while its neighbours had 1.7 idle cores each. It had 8 to 15% to spare, and had to stay under 12 for 3 s. The limit is now 20.
- **Leads went back and forth.** On the small cluster four leads were given up, handed back 5 to 13 s later, and given up again. A lead now returns only if its usual machine would be left with more room than the present one has, or with 40%.

The length of a shard's queue would be the more direct sign. But a queue stands at the leader when a follower is the slow one, and moving the lead then gains nothing.

## Two small costs from the same profiles

Neither has been timed by itself. The figures are their samples in the eleventh night.

| Cost | Change |
| --- | --- |
| A filter passes one absent key in 400 for each of a shard's runs, and each hub's and worker's few such keys went to a reader by themselves. Waking it took 0.06 to 0.1 of a coordinator's cores, more than the reads did. | Patient keys wait up to 5 ms, and share a job. |
| Each link let go of its buffers ten times a second, and a busy one grew them again. That was 3% of a hub's thread. | Only a link that has carried little does. |

Two larger ones are left. The hubs inside 70 coordinators keep idle trunks to each other, whose heartbeats are about 600 of a coordinator's 4,300 packets a second. Slowing them would delay every rule that waits for a silent hub.
And a claim reads one line of each run's filter, in small pages, which grew to a quarter of a shard's thread.
