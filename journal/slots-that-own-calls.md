# Slots that own their calls, or two workers

## The problem

A night in three minutes needs 230,000 calls a second from each worker of 8 cores, at COST 10. [On 512 cores](spans-on-512-cores.md) a worker made 87,000 with its scheduling thread 60% busy, so that thread looked like the ceiling.

**It was not.** [A profile on 256 cores](what-limits-short-calls.md) put it at 2.6 us a call, and found the window full and the slots idle.

## Little's law

A call of that model is 1.7 steps of 12.5 us, since most wait once for a curve. So the target is 400,000 steps a second, and 8 full slots take 640,000.

Of a call's round trips only the claim's counts against the window. A thread that waits for a curve and a result that waits for its sync are bounded by memory alone, and the worker opens other calls meanwhile.

| Claim's round trip | Steps on their way at the target | Window that hides two such trips | Calls in flight, over five trips |
| --- | --- | --- | --- |
| 5 ms | 2,000 | 6,400 | 5,800 |
| 20 ms | 8,000 | 25,600 | 23,000 |
| 55 ms, as measured under load | 22,000 | 70,400 | 63,000 |

The window's limit was 16,392 steps, so it fell short beyond 13 ms. Between machines it is now 65,544. Those workers counted about 80 MB for 45,000 calls, of a budget of several GB, so memory is no limit.
On 800 cores, in one run, that alone took the rate from 2 or 3 million a second to 7 or 8. On one machine the limit stays, since its round trips grow with the window.

The same profile showed six slots asleep with 2,500 steps ready. Slots were woken only as a turn ended, and a turn took 3 to 5 ms. They are now also woken after each batch of messages.
The first version of that woke a slot for any work at all, and was suspected when the kernel's time for a call doubled to 0.7 us over a range of commits. It now waits for a full share. Neither version was timed by itself.

## Three designs

**One scheduler, trimmed.** The table of calls keeps part of each key beside the entry, so a search or a removal reads no other call. A call's waiters are in an array, so they can be fetched together.
A saved value is unwrapped with one copy in place of three. While steps are short, slots hand small values to the waiters and wake the threads, in batches of 32 (`Answers`).
A batch is a step of its lane, so shares and reserves treat it as started work, and the scheduler hands it over itself when every slot is in a long step.

**Slots that own their calls** (`5160360f`). A slot claims, takes the grant, commits and answers in flat arrays, and writes its messages to its own buffer. The loop takes those buffers under a lock in each turn, so a stuck slot strands nothing.
It passes what arrives to any slot, and meters requests out of the agenda without reading them. A table for each slot would not do, because about one call in two joins a curve that another slot has asked for. So the table is shared, in 256 stripes.

That build serves one run without faults. It has no budget, stealing, cancelling or search for cycles, and takes every round trip to be 15 ms. It shows the most that the design could gain.

**Two workers of four slots,** with the trimmed scheduler.

Each had 8 cores of a quiet machine of 32, and the servers had 16. One and two workers ran side by side in a cluster, and the builds took turns. Each cell has all three runs. Every digest was right, and no call ran twice.

    verify/bench/rivals.py --servers 16-31 --up "--coordinators 1 --shards 3 --hubs 3" \
        --rival 0-7:1x8 --rival 8-15:2x4 1000,70,0 1000,100,0 1000,60,10

| COST 10 | Thousands of calls a second | Scheduler, us a call | Slots | With garbage, in all |
| --- | --- | --- | --- | --- |
| One scheduler | 251, 259, 219 | 2.30, 1.97, 2.18 | 24.0, 24.4, 28.4 | 26.7, 26.8, 30.9 |
| Two workers | 261, 262, 244 | 2.42, 2.33, 2.44 | 23.3, 23.2, 23.8 | 26.1, 25.9, 26.6 |
| Slots that own calls | 291, 282, 275 | 0.65, 0.69, 0.74 | 24.7, 25.5, 26.1 | 25.5, 26.4, 27.1 |
| Both | 291, 277, 265 | 0.97, 0.97, 1.00 | 23.6, 24.4, 26.1 | 24.8, 25.6, 27.4 |

| COST 0 | Thousands of calls a second | Scheduler | Slots | In all |
| --- | --- | --- | --- | --- |
| One scheduler | 435, 419, 444 | 1.94, 2.20, 2.07 | 6.0, 7.4, 7.1 | 8.5, 10.2, 9.7 |
| Two workers | 557, 606, 616 | 2.43, 2.38, 2.37 | 5.7, 5.7, 5.8 | 8.8, 8.7, 8.8 |
| Slots that own calls | 645, 608, 547 | 0.62, 0.67, 0.67 | 7.8, 8.4, 9.2 | 8.9, 9.6, 10.3 |
| Both | 668, 654, 615 | 0.85, 0.89, 0.87 | 6.8, 7.2, 7.5 | 8.1, 8.7, 8.9 |

## The choice

**We kept one scheduler, although the other design was faster.** Slots that own their calls take two thirds off that thread, and gain 12% at COST 10 and 40% at COST 0. But they save no CPU: what leaves the scheduler arrives on the slots.
They gain by using cores that one scheduler leaves idle, and two workers do the same for empty calls with no new code.

The experiment also left out all that is hard. Closing a parent, lending a call, repeating claims to a new hub and following what is due would each need locks, or a second path to which a call moves.
The simulator, which has one thread, could check neither. One scheduler passes the target in two runs of three, and is then about half busy.

So a worker's ceiling is about 430,000 calls a second. Calls under about 10 us are better served by a worker for every four cores.

## Wrong guesses

- Claim, grant, commit and answer had taken 33 ns in flat arrays, in a loop of their own. Here they cost the slots about 1.3 us. The requests and threads behind the arrays still have to be fetched, and the table moves between cores.
- We expected that a slot which wakes a thread would run it while it is in the cache, and so save CPU. With two workers side by side on four busy cores, the trims took the scheduler from 2.80, 2.42 and 2.45 us to 2.53, 2.15 and 2.21.
  The slots rose from 3.99, 3.64 and 3.83 to 4.13, 3.88 and 4.08. So the ceiling rose by a tenth, and the sum did not move. The trims were not timed apart, and the single copy came after this run.
- On those busy cores the experiment's loop still took 1.4 us a call, and half of that was TLS, Netty and the kernel, for frames of a few hundred messages.

## Afterwards, on 800 cores

With the one scheduler, 100 workers made a steady 23 to 24 million results a second, in one run. In the worker that we read, the scheduler had a tenth of the CPU samples. The window was full again, with round trips of 70 to 160 ms, and the slots idled for about three tenths of the time.

Full hubs were part of that. But the worker also took only 20 to 100 turns a second, because frames of hundreds of KB waited out a patience of 20 ms. A frame of 48 KB now leaves at the end of its turn, and still declares its patience, so that the thin frames beyond the hub keep theirs.
**That change was made by arithmetic, and its gain has not been measured.**

The wider window has a price. That worker held about 60,000 calls, and paused for 85 to 330 ms at each collection, about every 5 s. With the narrow window, on 256 cores, pauses took 30 to 50 ms.
