# Where the points go on one machine

## The problem

On 32 cores COST 100 reached 75% against a goal of 90, COST 1000 89% against 95, and a cold run about 60% against 80. At COST 100 that is 45 µs a call, though an empty call costs only 19. **The loss is now accounted for, but none of it was won back.**

## The account

These are the CPU times of all threads, in % of the machine, for three runs of 10 to 12 s in a row on a new default cluster at f2129ad9. Of six such clusters on 32 AMD EPYC cores, this one waited least for its host.

| | COST 100, cold | COST 100, second run | COST 1000, third run |
| --- | --- | --- | --- |
| The calls' own work, at an idle core's speed | 62.2 | 75.3 | 88.7 |
| Slots, beyond that | 9.0 | 6.4 | 4.3 |
| The compilers of ten JVMs | 9.2 | 4.5 | 1.7 |
| Schedulers | 2.4 | 2.0 | 0.7 |
| Hubs, shards and control | 4.5 | 4.0 | 2.1 |
| Collection | 0.3 | 0.6 | 0 |
| The rest: idle cores and the client | 12.4 | 7.2 | 2.5 |

So the compilers and idle cores are half of the loss, and a figure for each empty call hardly shows them. Two to five cores in a hundred idle in mid-run, while slots spend a fifth of the machine's time waiting for a core.
A profile put 95% of a warm worker's slots in the model's loop, which leaves about 9 µs a call. The rest of their excess is that loop running slower: bare threads on all cores reached 92% once, and 96 to 98% on another machine.
The other five clusters gave 67 to 78% in the second run, in about the order of their waits for the host.

A new run does not load its program again. The compilers' later work is on methods that have only then become hot, or whose rare branches are first taken.

## Tried

Each is one run from cold on four shared cores, with one worker, and gives the CPU-seconds beyond the calls' own work.

| Flags | Compilers | All |
| --- | --- | --- |
| The defaults | 5.6 | 15.5 |
| Every threshold ten times as high | 3.7 | 21.8 |
| The optimizer's thresholds thirty times as high | 4.3 | 22.3 |
| The quick compiler alone | 1.1 | 25.1 |

We had expected higher thresholds to win, since a compilation costs far more than the calls that set it off. But nearly all that reaches a threshold goes on to be hot.

These are single runs of 6 to 10 s at COST 100 on 32 cores.

| Change | Cold | Second run | The slots' excess in that, in seconds |
| --- | --- | --- | --- |
| None: 5 workers of 7 slots | 58.4, 57.0 | 73.3 | 10.7 |
| Slots pinned to cores | | 75.6 | 12.7 |
| 4 workers of 12 slots | 59.4 | 74.1 | 17.9 |
| 2 workers of 20 slots | 57.2 | 72.3 | 22.3 |
| 5 of 8, with thresholds times 0.3 | 53.7 | 69.2 | 15.0 |

Fewer workers compile less, and lose as much inside their slots. **Why a slot costs more when it has more neighbours is not known,** and is the best lead.

Slots at nice 10 or under `SCHED_BATCH` gave 78.5 and 78.7% in third runs, and `SCHED_IDLE` 74.8%. That looked like a gain, but was the JVMs warming up. Taking turns on one cluster, the usual policy gave 73.5, 78.1 and 78.8%, and `SCHED_BATCH` 73.7, 78.0 and 80.7%.

## Afterwards

That last cluster had [straight code for flat arguments](flat-arguments.md), and other changes of the same day. The default `stress` from cold reached 60.2% there.
**One run at COST 1000 gave only 77.2%,** with 11 points lost inside the slots, while the machine waited 38 s for its host. It was not repeated or set beside an older build.
On four cores the model's loop still had 97% of the slots' samples, so if it was not the host, it may be [the spill](woven-loops.md) again.

Saved answers to one client ran at 0.9 to 1.3 million a second in four runs of 18 million, while the machine waited 89 to 245 s for its host. No thread was full: the control thread was at 45%, a scheduler at 35 to 55%, and two fifths of the cores or more were idle.
So round trips and windows seem to set that pace. The control thread's 0.4 µs for each answer would stop it near 2.5 million.
