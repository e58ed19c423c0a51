# A call's cost again, and the scheduler's thread

## The problem

One machine at COST 10 should make twice the peer's calls, and makes 1.2 to 1.4 times as many. Nobody had timed the fixes since 6d27e7b0.
And on separate machines a worker's one scheduling thread had become the night's limit.

**The goal is missed, and a call costs about what it did.** The scheduler's thread has an eighth less to do between machines. [One machine's runs](one-machine-beside-the-peer.md) are listed apart.

## Where the time goes

`stress --portfolios 1000 --scenarios 170` on 32 quiet cores, after 15 s of warming up, with the builds in turn. Each cell is the median of three runs, in µs a call, from the threads' own clocks. Every digest was right.

| Threads | COST 0, 6d27e7b0 | fac5c5c8 | COST 10, 6d27e7b0 | fac5c5c8 |
| --- | --- | --- | --- | --- |
| Slots, with 17.4 of arithmetic as timed on an idle core | 8.82 | 8.52 | 26.61 | 26.99 |
| Schedulers | 3.08 | 3.04 | 2.44 | 2.64 |
| Workers' collections | 1.00 | 0.84 | 0.37 | 0.40 |
| Workers' compilers | 1.93 | 1.92 | 0.60 | 0.58 |
| Hubs | 1.27 | 1.21 | 1.32 | 1.38 |
| Shard leaders | 1.09 | 1.06 | 1.19 | 1.22 |
| Trunks | 0.68 | 0.66 | 0.74 | 0.78 |
| Raft's links and senders | 0.75 | 0.72 | 0.64 | 0.69 |
| Logs and marks | 0.62 | 0.59 | 0.55 | 0.53 |
| Applying and merging | 0.73 | 0.73 | 0.69 | 0.67 |
| Servers' compilers | 0.98 | 0.93 | 0.42 | 0.46 |
| All nodes | 21.7 | 21.1 | 36.2 | 37.2 |
| Thousands of calls a second | 915, 1,074, 1,167 | 1,092, 1,160, 1,103 | 737, 797, 796 | 765, 766, 743 |

So the fixes cost nothing that shows at COST 0, and perhaps 3% at COST 10. The cores were 7 to 10% idle in mid-run at COST 10.

By cause, these are shares of async-profiler's samples on two workers in a whole night at fac5c5c8.

| Scheduler | % | Slots | % |
| --- | --- | --- | --- |
| Taking grants and values | 22 | Arithmetic | 63 |
| Reading their rows ahead | 15 | Taking steps, and reading those ahead | 7 |
| TLS and system calls | 12 | Mounting threads, and clocks | 7 |
| Reading the slots' news ahead | 10 | Parking and thawing | 7 |
| Commits | 9 | The rest of a body | 5 |
| Opening a map's rows | 7 | Encoding and hashing | 4 |
| Opening plain calls | 7 | Decoding | 3 |
| Waking slots | 4 | The cache | 2 |
| The rest of a turn | 15 | Maps, and sleeping | 2 |

A shard's thread spent a quarter of its samples on searching the index for claimed keys. No other cause there, or at a hub, had a sixth.

**The limit.** Twice the peer is 1.2 million calls a second, or 26.7 µs of the machine for each. The arithmetic takes [about 19.4 on busy cores](what-is-left-of-a-call.md), which leaves 7.3.
The servers alone take 5.5, and a warm worker 7. So no cut to one role can reach it. Leases would spare only claims, 1.1 to 1.8 µs by the estimate that proposed them, and were not built.

## The changes

Two workers ran side by side in one cluster, on a busy machine at COST 0. Figures are µs for each body, run by run. Two JVMs of one build differ by up to 5%.

| Change | Scheduler before | After | Slots before | After |
| --- | --- | --- | --- | --- |
| Slots keep off the scheduler's lines | 2.39, 2.60, 2.41, 2.33 | 2.35, 2.56, 2.25, 2.24 | 4.48, 5.13, 4.66, 4.64 | 4.42, 4.96, 4.60, 4.49 |
| A thread for the worker's socket, forced on for loopback | 2.41, 2.03, 1.76 | 1.87, 1.66, 1.49 | 3.75, 3.42, 3.08 | 3.42, 3.29, 2.92 |

**The lines.** To see whether there was room for its result, every body read its `WorkerRun` and its `Budget`, which the scheduler writes several times a call. That room is now an object of its own.
Five fields that the scheduler wrote at every turn have left the objects that slots read, and opening a call reads only the cache's tags. We expected a tenth. It is 3%, which one pair of JVMs cannot prove, and the parts were not timed apart.

**The socket.** A worker of four cores or more now uses the servers' [socket threads](socket-threads.md) for a hub on another machine. On 28 real workers the scheduler went from 0.75 of a core to 0.66, and the new thread took 0.11.
A trip has two more wake-ups, whose cost to a small call was not timed alone. On loopback nothing changes.

A server exits when its heap is full, and a worker does not. Its socket thread could therefore lose some bytes, fail to report that, and pass on the next. `Handoff` now passes nothing after a failure. We found that by reading, and `HandoffTest` shows it.

## Tried and dropped

| Option | Result |
| --- | --- |
| The window that workers have between machines, on one machine | Idle cores fell from 16, 12 and 14% to 10, 10 and 8. But more calls were expanded and collected: efficiency was 32, 39 and 38% before, and 35, 35 and 39 after. The host was busy. |
| A least patience of 4 ms, twice the patience, shorter gaps between entries | Nothing showed. The host withheld a quarter of the time, so that says little. |
| `SCHED_BATCH` for slots, with that window | 37, 33 and 43% against 35, 35 and 39 |
| Two shards on 32 cores, in place of three | 32.8, 40.8 and 42.8% against 29.4, 39.9 and 41.8 |
| That, with 4 workers of 8 slots in place of 5 of 7 | 32.0, 42.1 and 43.5%. A second sitting had 41.6, 43.7 and 42.2 against 40.9, 43.7 and 40.5, and nothing at COST 100. Too little to give up a scheduler and a leader for. |
| That, with 3 workers of 11 | 35.3, 39.5 and 43.8% |
| Deeper inlining, with no profile of method handles | Slots 4.08, 4.06 and 4.01 µs against 4.08, 4.09 and 4.04 |
| `InlineSmallCode=1000` | Slots 0.3 µs dearer |
| No uncommon traps | Slots 1 µs dearer |
| Optimizing only code that is ten times hotter | The scheduler 0.5 to 0.8 µs dearer for the first minute |
| No prefetch for allocation, or a longer one; `UseAVX=2`; fixed survivor spaces | No gain |

**Wrong guesses.** Slots took 9 µs beside the arithmetic on 32 cores and 4 here, which we took for contention among seven slots. Once a cluster had made five runs they took 6.2, and the slower arithmetic explains 2 of those.
The rest was code that was not yet optimized: the compilers took 3.2, 1.7, 1.1, 1.2 and 0.6 µs a call in those runs. That work is spread over 2,800 methods, of which none has 3% of the inlined bytes. The peer has the same warm-up, so we left it.

## What is left

- Two workers on a machine would halve each scheduler's load, at the price of two caches.
- Slots could wake each other, which is up to 4% of the scheduler.
- A row's four visits touch about 33 cache lines, by counting. Keeping a row's state in the table that finds it should halve those.
