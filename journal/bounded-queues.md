# Queues between the servers

## The problem

Three reruns at once brought down a cluster of 16 workers. After they were cancelled, one shard's leader served old claims and commits for 127 s, while `health` said healthy.
We had the tester's figures and no profile of that shard, so the causes here are from reading.

| What grew | Why |
| --- | --- |
| A shard's input | Nothing slowed a hub. Each lane could hold 256 MB, and beyond that the queue moved to an inbox with no limit, where nothing passes. Each worker that came back repeated a million keys into it. |
| The cost of a loss | Every lost or relieved worker had all pending keys searched, in one turn. Relieved ones were not even batched. Each piece of news of a late worker settled all keys again that any late worker had been passed over for. |
| The cost of a cancel | Each `Release` made objects of a lone claim, and had a `Wait` sent for it. Claims that were given up still used their turns to be granted, at 200,000 a second, so five million held new ones back for 25 s. |

## Stopping a sender

| Option | Verdict |
| --- | --- |
| Stop reading the socket | It stops heartbeats, other shards' lanes and small calls too. |
| A window of credit, as in TCP | It is an exact bound. But it costs messages when all is well, its size must suit every round trip, and both ends must count the same bytes for ever. |
| Stop by the age of the oldest message, as in CoDel | A hub that goes on releases whole windows at once, and they arrive before the next can be old. So it bounds nothing. |
| **Stop and go on by bytes, as Ethernet's pause frames do** | Chosen. A shard that keeps up sends nothing new. The bound is 1 MB and what comes in 50 ms and a round trip. |

The hub then leaves its workers' bulk in their lines. That needs no word to the workers, whose unanswered claims fill their budgets. It also puts the queue where it dies with its sender's link, so a repeat replaces what it repeats.
It holds the bulk for all shards, since [one slow shard stops the others](the-slowest-coordinator.md) anyway, and sorting it would mean reading it.

Large answers do have credit. With a pause, each of a hub's workers could still send the 16 MB that its socket and one turn hold, and 27 workers would have come near the size at which a link closes.

**Messages of ended runs** cannot be told from others, since a claim names no run and may serve several. They are bounded instead, and made cheap.

## Finding a lost link's keys

An index by link would cost each of three million claims a second a second cache miss, for the sake of a rare event. So the tables are searched, 16,384 places in a turn, for all lost links together (`Partings`).
A link that has gone is granted nothing meanwhile. A slice goes by the places where keys belong, so one that moves back over a gap is not missed.

A hub's repeat to a new leader is still one turn for all of that shard's keys, and [is batched](a-storm-of-leaders.md). Slicing it would need the gates to count commits for two leaders at once.

## Words of running calls

We first meant to send each call once, and name it by its key afterwards. But 40,000 calls of 30 KB are then still 6 GB to five coordinators. So words are charged by their bytes.
Beyond its ration a hub keeps large calls to itself, and names them when their worker is lost. If it is lost too, they start again when their parents reach them.

## Disk

| Option | Verdict |
| --- | --- |
| Estimate at admission what a call will save | One top-level call can save a whole night. |
| Each shard watches its own disk | A leader whose disk alone was full would stop writing, never fail, and so keep its lead and hold up a sound majority. |
| A spare file that the coordinator deletes itself | Accepted work would take that room at once. |
| **The control leader rations each shard, by the disk that its stripe's majority needs** | Chosen. Disks are measured once a second, and the ration shrinks with the room, so that delay costs nothing. |

Our first ration never lapsed. A tester, which was a model, went back to 0.3.0, whose control leader sends none, and a shard stopped for good (`operator/going-back-starves-shard`).
Rations now begin at level 2, and a shard that has heard none for five seconds goes by its own disk.

## What it gave, and what is left

[On separate machines](many-runs-on-many-machines.md), with the workers' budget, the cluster was idle 5.5 s after three cancels, where it had taken 127. The goal was 5.
The peak rate was lower, and ten runs made 66% of one run's. That trial cannot tell how much of either is due to the stopping of hubs, and how much to the budget.

| Case | Before | After |
| --- | --- | --- |
| `arguments-flood-hub-link` | 5.3 GB sent, and small calls of 14 s | 125 MB, and 1.5 s |
| `answers-flood-hub-link` | The hub was lost every 4 s | No link closed, and small calls of 3 s |
| `night-fills-disks` | `forget` was refused | The run ended, after pauses and forgets |

Each is one run on a busy machine. A hub's repeat to a new leader is still not sliced, and the miss of P4 [in the round of upkeep](upkeep-in-the-harness.md) was not traced.
