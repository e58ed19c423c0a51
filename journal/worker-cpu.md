# A worker's CPU for each short call

## The problem

The goals at COST 10 and COST 100 needed about 5 us less for each call, and the slots had the largest share. A profile of them at COST 0 was
flat, and again mostly waiting for memory. Making, resuming and ending virtual threads took over a quarter. A body parks 0.5 to 0.7 times on
average, mostly for a curve that is in flight, and comes back to a stack and objects that have left the cache.

The machine was busy throughout, at a load of 20 to 400. So we ran the variants as workers side by side in one cluster on 12 cores, and divided each
one's CPU by the bodies that it ran. Two identical workers differed by up to 2% in their slots' time, and once by 14% in the scheduler's.

## What we kept

Each row is against the row before it, at COST 0, in us a call. Rows come from different runs, so compare only within a row.

| Change | Slots | Scheduler |
| --- | --- | --- |
| `-XX:+UseCondCardMark` | 5.8 to 5.1 | 3.8 to 3.8 |
| A thread goes on with the next body, and a slot keeps its digest | 4.2 to 3.8 | 2.7 to 2.7 |
| A slot never reads the `Call`. Prefetching before opening requests and before delivering a map's results. | 3.8 to 3.6 | 2.7 to 2.5 |
| Prefetching what a resumed thread needs, and a fresh digest for each hand | 3.5 to 3.2 | 2.3 to 2.2 |
| The scheduler's counters on cache lines of their own | 3.7 to 3.6 | 2.5 to 2.5 |

**The card table.** We had tried this flag before and seen only noise ([hand-offs](hand-offs.md)). Side by side it won in all four rounds.

**Reusing threads.** A hand is now half resumed strands and half new ones, so a thread that ends one has another to begin. That left 0.35 to 0.5
new threads for each body, from 1.1. A thread with a thread-local, an interrupt, a name or a handler simply ends, so nothing has to be cleaned.
It gained nothing when three workers shared one hub, and lost 2% at COST 10 there. The figure above is with a hub for each.

**The counters.** The gain above is within the noise. With 8 slots a worker at COST 4, one pair of JVMs differed by 1.2 us in all six rounds, and
the next pair by 0.2. We take the first for luck in where objects lay, and kept the padding, since it rules such luck out for those fields.

All together, on a default cluster on 12 cores, in the order old, new, new, old:

| | Old | New |
| --- | --- | --- |
| COST 0, slots | 5.99, 5.94 us | 4.19, 4.20 us |
| COST 0, scheduler | 3.01, 2.95 us | 2.41, 2.54 us |
| COST 10, slots with the call's own work | 22.1, 21.8 us | 19.9, 20.8 us |
| COST 10, calls a second | 301,000, 314,000 | 350,000, 327,000 |
| `million-map`, slots | 140, 142 us | 136, 136 us |
| `million-map`, share of its bound | 80%, 76% | 74%, 77% |
| `lambdas` | 89%, 85% | 91%, 90% |
| `fork-join` | 85%, 85% | 87%, 81% |
| `tree` | 75%, 74% | 82%, 78% |

That is a little over 2 us of the 5.

## What did not help

| Option | Result |
| --- | --- |
| Prefetching further ahead of allocation, or with another instruction | From 4% better to 3% worse in three variants |
| `-XX:MaxTenuringThreshold=1` | Collection stayed at 0.3 us |
| `UseCondCardMark` on coordinators | Raft took 3.2 and 3.4 us with it, and 3.3 and 3.6 without. Hub and shard did not move. |
| Reading the cache's entries before their tags | 4% worse, because the cast read all four entries. Without the cast, no change. |
| Copying a cached value, so that it lies beside its `Outcome` | No change |
| For `hot`: cloning a decoded array in place of decoding its chunks | In a throwaway program, 565-1,079 us a copy against 593-788. Fresh memory is the cost. |

## What is left

A hit in the cache and the copy of its value are about a sixth of the slots' time: four trips to memory, one after another. Parking is about
a fifth. Hashing and encoding are 7% each. The check that a body left its arguments alone is free here, since they are immutable.

At COST 100 a profile puts 98% of the slots' samples in the call's own loop, which leaves about 3 us. So most of the 8.5 us that we had
measured beyond the call's work is probably that loop running slower on a busy machine than on the idle core that sets the yardstick.
