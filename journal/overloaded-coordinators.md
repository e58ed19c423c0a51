# A coordinator that is behind must not fall further

## The problem

With [trunks](trunks.md), 800 workers' cores made 7 to 11 million results a second. One coordinator's machine had half of its CPU stolen by its host. Each of its shards held 2 million claims, and its heap grew by 90 MB a second to 5 GB.
It spent about a third of its time in young collections of 100 to 330 ms, while its shards' threads were under 30% busy. Sound machines paused for 5 to 10 ms.

We first looked for a leak, or for dead queue nodes that kept young ones alive. A profile of another such machine showed instead that 63% of the collector's time was in `madvise`.

## Five causes

| Cause | Change |
| --- | --- |
| Entries and input that wait for a second are promoted. The parallel collector then grows the old generation to its limit before it collects it, and touches the new pages during its pauses. Those pauses keep the machine behind. | Servers on large machines use G1, which frees the old regions. |
| When its disk caught up, a shard granted all its waiting claims at once, with a trip to memory for each. That was 8% of its thread. Their commits came back together. | Grants go out at no more than twice the rate of saving, plus 200,000 a second, after a burst of 32,768 (`UnansweredClaims`). They are prefetched. |
| A commit that had to wait at its hub's gate became an object. It was later sent with no patience, which told the shard that a slot was idle. | It stays in the flat table (`LoneClaims.GATED`), and keeps its worker's patience. |
| News that an entry was applied queued behind all of the shard's input, which trunks had left unbounded. No further entry left meanwhile. | A shard takes 256 KB of input in a turn. |
| A holder that lagged or was set aside had both witnesses sent every entry. Machines of one stripe sent 140 MB a second against 92, probably for that reason. | One witness stands in while the holder answers and is under 2 s behind (`HolderWatch`). |

One witness is not enough for a holder that is lost. If another member then failed, the second witness would first need up to a gigabyte of log. By arithmetic, a stripe with one slow machine now sends 26 copies of an entry for its ten shards, against 32, and 20 when all is well.

A cap on the heap was the simpler cure for the first. But the stores' budgets and the limit on accepted calls follow from the heap's size, and the full collections would remain. ZGC was not tried.

## Measured

One coordinator and one hub, with the flags of large machines, on four cores of a busy machine. Two floods kept 1.4 million claims unanswered for 20 s, while the applying thread shared a core with a busy loop. Each row is one run.

| | Results a second | The hub's thread and collector, in ns | The longest pause of the coordinator, and of the hub |
| --- | --- | --- | --- |
| Before, and [with reading ahead stuck](bugs/reading-ahead-for-ever.md) | 73,000 | 5,870 | 32 ms, 185 ms |
| Before | 275,000 | 3,210 | 61 ms, 227 ms |
| Paced grants and bounded turns | 320,000 | 2,650 | 40 ms, 137 ms |
| Those, and G1 | 349,000 | 1,030 | 14 ms, 30 ms |
| Those, flat gates and a sparser table of claims | 386,000 | 1,020 | 25 ms, 16 ms |

We had expected pacing to keep the gates from filling. It did in the fourth run and not in the third, so G1 should not have the credit for that hub's figure. That is why the gate was changed too.
Our first pacing applied only to claims that had already waited. The first burst passed it, and the hub still spent 4.8 us.

The coordinator's heap did not grow in any of these runs, so they do not show the first cause. Nor was the last one timed.

On 800 cores, with all of these but the flat gates, and with slow coordinators set aside, the rate was [23 million a second](what-limits-short-calls.md). The last pauses of one hub that we read took 1 to 2 ms.

## A sparser table of claims

The hubs' threads were then the fullest. Finding and removing claims took 13% of them beside the prefetch, since a search in a half-full table often goes beyond the two slots that are prefetched.
A model of the table with 448,000 keys gave these ns for a key's four visits, in two runs each. Tables of up to 128 MB are now at most a quarter full, if the heap is large enough.

| | Two slots prefetched | Four |
| --- | --- | --- |
| 43% full | 214, 186 | 177, 157 |
| 21% full | 116, 115 | 135, 123 |

## Five nights again

Floods of 14 s on one store, with three coordinators, one hub and 3 MiB for filters, on four cores of a busy machine. This is one run. The rate held within 10%, but [the CPU for a result still grows](flat-rate.md).

| Night | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Thousands of results a second | 780 | 774 | 717 | 807 | 725 |
| The servers' CPU for a result, in us | 3.1 | 3.4 | 3.7 | 3.3 | 3.8 |
| The largest `RssAnon` of a coordinator, in MB | 1,744 | 1,553 | 1,366 | 1,163 | 1,009 |
