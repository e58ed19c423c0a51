# Small calls pass the bulk

## The problem

Sixty analysts, each with one call a second that is twelve deep, waited a median of 6.3 s beside a night at COST 10 on separate machines, against 218 ms alone. The p99 was 15 s and the goal is 250 ms.
One machine showed a tenth of it, since there the workers take the cores and no server falls behind.

## The trace

The nodes ran on five cores, with every packet held for 1 ms by a small relay on a `tun` device. One hub's thread was slowed by a sleep for each key, which stands for more workers than five cores can run.
A temporary probe noted when a sample of keys entered a frame and when a role was handed them. The processes share a clock, so the notes can be subtracted. This is f31b5cb3, with 30 analysts, in one run.

| Mean ms for one message | Idle | A small call's, beside the night | The night's own |
| --- | --- | --- | --- |
| Worker to hub, a commit | 2.3 | **76** | **178** |
| Hub to shard | 2.0 | 13 | 19 |
| Shard to hub, a grant | 2.0 | **59** | **149** |
| Shard to hub, a win | 1.9 | **152** | **156** |
| Hub to worker | 1.9 | 23 | 32 |
| The log | 5.3 | 10 | 16 |
| The hub's gate, and the shard's unanswered claims | 0 | 0 | 0 |
| **The whole call: median, p99** | 275, 344 | **1,334, 13,432** | |

The calls wait in front of whichever thread is full, four times at each level. A worker widens its window to cover its round trip, and most of that trip is the queue that its own window makes. So the window grows to its
limit of 65,000 claims, and all of it stands in sockets and inboxes. We had expected the gates and the unanswered claims, which took nothing here. Reading the code found three more causes.

- **Small calls were hurried only while every slot was busy.** Slow servers leave slots idle, so just then their messages had no mark. They had no patience instead, which also sent the night's frames and entries at once.
- **Each open run told its hub whenever the slots went idle or busy,** up to a hundred times a second and with no patience. With 60 runs and 48 workers that is up to 288,000 messages a second, which the hubs passed on to the control leader.
- **The marks of hurried keys had 128 places on a link.** By arithmetic, a map of 20 loses one or two to collisions, so nearly every call had a slow answer.

## The options

| Option | Verdict |
| --- | --- |
| Windows by the least round trip, so that no queue stands | Not built. A call has 26 trips, so each may queue for 3 ms. A window must also cover the pauses of the slowest of many shards, which are tens of milliseconds. Even the 80 ms of work that batching needs would be too much. |
| A second link for small work | Not built. It doubles the links, two links fail apart, and the receiver must still prefer one. It is the next step if a network, and not a thread, is what is full. |
| Credits, so that the queue stands at the sender | Not built. The receiver would run dry at each pause of a sender. |
| **The receiver reads everything, and bulk waits in a line that others pass** | Built. It is below `Link`, so hubs, shards and workers all have it, and the roles did not change. |

## What was built

A frame is cut into stretches, each of bulk or of other messages, so bulk is put aside unread (`Stretch`). A loop spends 0.4 ms of a turn on bulk, link by link (`Lines`), and then reads its sockets again. While it keeps up, nothing is reordered or copied.

The hard part is what may pass what (`Precedence`). Bulk only asks for a key or answers such a request, so coming late it is at worst a stray message, which the protocol already allows. A late `Release` would undo a later claim, and
a late `Hold` a later release, and either would hang a call. A review found that a late `Watch` would leave a waiter behind. So those bind their key while they are in line. Any message that is not listed passes nothing and is passed by nothing, which keeps the census's order.
We first meant the sender to track conflicts in a filter. One false hit would then stall every small call on the link, whereas the receiver knows exactly.

| Queue | What a small call does there |
| --- | --- |
| The worker | Any run is hurried while it sends little and would otherwise run dry (`Hurry`). Each run has an allowance and each user one of four times that, so many small runs cannot starve another user. |
| A link's frames | Hurried ones have an account of their own (`FrameBudget`). A night that is short of work exhausts the urgent one, and 80 trunks then wait 20 ms each, by arithmetic. |
| Every inbox | It passes the line. So do dealing, stealing and reports. |
| Loading a program | Up to eight chunks at a time are hurried. |
| A hub's gate | It has an eighth more room. |
| A shard's unanswered claims, and its reads of old results | It is granted while the disk is behind, and is read first. |
| The committer | It goes in the next entry. While such commits come, at most two entries of 256 KB are ahead of it, where there could be four of 1 MB. |
| The market | An empty run's news of idle slots backs off to once in 1.3 s. |

## What it gained

The simulator has 20 analysts, three workers of eight slots and round trips of 2 ms. The time is simulated, and these are seed 1.

| Median, longest ms | f31b5cb3 | Lines, `Hurry` and the market, before sections | With sections of 12 KB at 15 to 30 times their real cost |
| --- | --- | --- | --- |
| `full-shard` | 41,150, 44,620 | 190, 215 | 265, 335 |
| `full-hub` | Some unanswered after 60 s | 205, 1,175 | 310, 355 |
| Idle | 160, 180 | 160, 180 | 155, 165 |

The night itself made 70,000 calls a second beside the full shard, from 80,000. It then shared that shard with calls that ended, and paid for shorter turns.

With real processes on the five cores, each figure is one run. The later two had 20 analysts, a hub twice as slow, a warm-up, and workers kept off the servers' cores. So only the columns within a row compare.

| Build | Worker to hub, mean ms: a small call's, the night's | Whole call: idle median | Beside the night: median, p99 |
| --- | --- | --- | --- |
| f31b5cb3 | 76, 178 | 275 | 1,334, 13,432 |
| Lines, `Hurry` and the market | **3.4, 432** | 290 | 449, 923 |
| All, with sections and rows | 3.1, 44 | 279 | 437, 2,324 |

The changes were not measured one by one. The gate, the unanswered claims and the committer have only scenario tests, and the frames' account a unit test.

## A large run that is short of work

On separate machines, a night that lacked top-level calls sent everything with no patience. The servers then used as much CPU at 1.3 million results a second as at 12 million. A large run is now never hurried, and keeps 2 ms of patience.
Counting a run as large from 4 calls under way for each slot took the simulator's `rounds` from 90% to 70%, and from 32 to 78%. The limit has since been raised. Keeping the floor only where a claim takes 4 ms or more (`far-floor.patch` of commit b075b937) gave 90% again, but would leave the cost in place between real machines, where it is not measured.

## What stands in the way

**The goal is missed on separate machines.** With all of this, 60 analysts waited a median of about 2 s beside the night, where they had waited 3.5 s and more on like clusters. Some waited 45 s, and their idle median was 383 ms.
That run was not traced. Its workers each held over 100,000 parked threads and spent 13% of their time in young collections, some over half, and its slowest coordinators were short of CPU.

- Passing helps where one thread is full. It does nothing for a pause, for a machine that has no CPU left, or for packets that queue in the kernel. A call has 31 keys, so it meets most of the shards, and the slowest sets its time.
- The windows still stand at their limit, and that is what fills the workers' heaps. Bounding them by the least round trip is the next thing to try.
- In the last run on five cores, one call took 4.2 s though hardly a sampled message took 15 ms. So it waited for something that the probe does not see, such as dealing or a steal by a worker that had to load the program.
- Nothing in the product shows where a small call waited. The probe was temporary.
- What the analysts cost the night, and their p99 on one large machine, were not measured. The one attempt ran over its time limit before it printed them.
