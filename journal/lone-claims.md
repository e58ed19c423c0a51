# A short cut for keys with one waiter

## The problem

A hub's thread took 1.5 us for a result on one machine, and a shard's 1.35. Each message became a record and a key, and each key an object in a chained table.
No method stood out but the table's prefetch, at 15%. And every value travelled back to the worker that had computed it.

## Options

| Option | Verdict |
| --- | --- |
| All of `Claims` in flat arrays | Not built. Lists of waiters, reservations and crash counts are the subtle part, and few keys meet them. |
| **Flat arrays for the plain life of a key, which becomes an object when anything else happens to it** | Chosen. The old rules stay as they were, and the simulator runs both ways and the move between them. |
| Naming a key by its position on the link | Not built. It would save about 50 bytes each way, of a hub's 250 to 300. But each link would need a second table, and a stale position could give a wrong answer. |

`Won` replaces `Saved` for the holder. It carries a checksum of the value, because an answer to an old commit can cross a new commit of the same key.
One that does not match is ignored, and the later message gets its own answer. A hub keeps each value until it is saved, since a new leader must be sent it.

## What it gained

The stress model at COST 0, with one coordinator, one separate hub and two workers on 8 cores of a machine with a load of 30 to 55. Builds took turns, with
four timed runs each. Figures are us of the thread's CPU for each distinct call.

| | Hub | Shard |
| --- | --- | --- |
| Before, at `a2db2dae` | 1.42 to 1.57 | 1.27 to 1.36 |
| Flat tables and `Won` alone, in one run at a load of 85, against 1.63 and 1.43 at a load of 33 | 1.48 | 1.17 |
| With the store screened under one lock, fewer prefetches, and the cache below | 1.21 to 1.30 | 0.96 to 1.01 |

We expected to halve the hub's time, and missed. The objects were not the cost: allocation is cheap, and the trips to memory remain. After the first step,
about 45% of the hub's samples were in the kernel, TLS and Netty, and a quarter in the prefetch and the probes. Across machines, with those on other threads, a hub still
took 1.65 us a result at 590,000 a second, mostly in the probes of larger tables. That was before we stopped prefetching the table of objects for messages that seldom need it.

## Caching a hub's own results

A hub cached a value only when it had had several waiters, so the second worker to want a curve fetched it from the shard that the first had just sent it to.
Caching every result would need an object for each. `ReuseBySize` caches the sizes that have been asked for again. With six workers on one hub, the shard then saw
1.004 requests for each result, against 1.077, in one run each. A program whose shared and unshared results have one size gains less.

## A shard's trouble

- **A new leader** empties only its own keys from a hub's cache. It must do that much, since the coordinators may have started over on empty disks.
- **A silent leader** made every hub stop drawing work and hand back all its top-level calls. That is right only when other hubs do hear it. Hubs now tell the control
  leader, which says when all of them miss one. Asking the shard's followers would not do, since they answer in both cases.
- **Older results** are read on other threads (`ColdReads`). That includes a filter's false alarms, which every new run meets. We did not time it on a cold disk.
  A `Watch`, and a filter that is over the memory budget, are still read on the shard's thread.
