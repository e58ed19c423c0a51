# Calls as rows

## The problem

An empty call of the stress model cost 17.6 us over all nodes, and about 9.3 of them in the worker. The goal was 7, with 4.5 in the worker.
We blamed the call's life as a scheduled object, since a prototype that kept calls in arrays took 3.5 us there.

**The goal is missed.** A worker that is alone now takes 5.4 to 5.8 us, where `f31b5cb3` takes 7.9 to 8.7. Beside a second worker it takes about 6.6. Most of the gain is one bug, and rows gave about half a microsecond.

## Method

Unless a table says otherwise, an old and a new worker of three slots ran side by side in one cluster, on 8 cores of a busy machine. We divided each thread's CPU by the bodies that its worker ran.
Runs are `stress --portfolios 1000 --cost 0` on new seeds, after a first that is left out. Every digest was right, and no call ran twice. Two JVMs of one build differ by up to 5%.

## First, a stack walk at every step

Four tenths of the slots' samples were under `Slots.Slot.takeAllocated`. The patched JDK had come to treat `getCurrentThreadAllocatedBytes` as an input, and so walked the stack to see whether a program was asking.
A slot now calls the JVM's method directly (`slot/Allocation`). With one worker of four slots, one build after the other:

| us a call | Scheduler | Slots | Garbage |
| --- | --- | --- | --- |
| Before | 2.07, 1.94 | 7.49, 7.16 | 0.63, 0.55 |
| After | 2.05, 2.08 | 4.03, 4.42 | 0.58, 0.52 |

The same path took a monitor that virtual threads also take, which had hung a night.

## The roofline

A loop over an array, on the same cores and with the worker's flags:

| Array | Each read needs the last | Reads are independent |
| --- | --- | --- |
| 1 MB | 16 ns | 1.5 ns |
| 4 MB | 151 ns | 5 ns |
| 64 MB | 170 ns | 15 ns |

Allocating 64 bytes takes 5 ns. So a call's 3 KB of garbage cost only a quarter of a microsecond, and whatever is not in the core's own megabyte is as far away as memory.
A worker has about 25,000 calls in flight, because a round trip takes 8 ms. Each visit to a call therefore misses, and **6.6 us is about what 40 misses cost one after another.** What counts is how many visits there are, and how many of their reads overlap.

## What the model really does

We counted a million of the maps' calls on each of two workers that shared a hub.

| For each call of a `map` | 1,000 portfolios | 40,000 |
| --- | --- | --- |
| Plain calls that were the first on their worker to ask | 0.33 to 0.40 | 0.39, 0.40 |
| Plain calls that joined one in flight | 0.13 to 0.26 | 0.01, 0.02 |
| Calls of a `map` that joined one | 0.002 | 0.0001 |

So a thread parks for every second call, and the maps are not where the time goes. At the second step below, a `map` of empty leaves cost the worker 2.5 us a call, and a plain call that missed cost 5.5. The stress model's 6.6 is a row, half a park, and 1.6 hits in the cache at half a microsecond each.

## The design

A short call has no `Request`, `Call` or `Attempt` on the scheduler's side. It is a row of `core/Rows`: a map's tail calls, a loop's foreseen calls, or plain calls and tasks' calls in the order asked.
Granted rows go to a slot up to 16 at a time, and the slot makes their attempts. It also works out the checksum and the outcome that the caller will get. A second plain caller joins the row.

Anything else *expands* the row into the old objects, in the state that it is in: a failure, a large value, a crash count, a late grant, a new hub, a cancel, a thief, or an age of over a second.
So does any part of the scheduler that asks for a call or for a parent's requests. That is why stealing, due work, cycles and lost work needed a word each and no new logic, and why the simulator steps the real thing.

It differs from the prototype in three ways.

- **Rows stay on the scheduler's thread, and in a table.** A hub takes a worker's second claim of a key for a repeat, and grants it again. Without a table, two maps on one worker could run one key twice with no crash.
  [Moving the same work to the slots](slots-that-own-calls.md) had saved no CPU.
- **A plain call does not run its callee on its own stack.** It would park twice, for the grant and for the sync. A leaf that runs as a row needs no thread of its own, and its caller parks once.
- **The old objects remain,** as the path of long calls and of everything unusual. Rows replace none of their queues or limits, so they add about 1,400 lines.

## What each step gained

Each row is new against old in the same runs.

| Step | Against | Scheduler | Slots |
| --- | --- | --- | --- |
| A map's calls as rows, with an attempt made at the grant (`48c61c85`) | No rows | 2.43, 2.32, 2.32 against 2.43, 2.40, 2.34 | 4.30, 4.31, 4.56 against 4.43, 4.41, 4.49 |
| Slots make the attempts, and plain calls are rows (`f368d4c5`) | No rows | 2.56, 2.35, 2.56, 2.31 against 2.47, 2.47, 2.45, 2.32 | 4.72, 4.52, 5.12, 5.21 against 4.41, 4.49, 4.67, 4.73 |
| A second caller joins a row, `Wait` leaves it one, and more is prefetched for a resumed thread | `6e724af6` | 2.19, 1.92 against 2.41, 2.32 | 4.36, 4.33 against 4.14, 4.25 |
| The same, and short steps go together however few are ready | `6e724af6` | 1.93, 2.19, 2.01, 2.02 against 2.36, 2.47, 2.36, 2.33 | 3.84, 4.45, 4.17, 4.18 against 3.96, 4.59, 4.37, 4.31 |

**The first two steps gained nothing on this model,** just as the earlier try had not. The popular curves were expanded by their second callers, which cost what the other rows saved.
`6e724af6` also answers a row from a `Saved`, and no longer wraps each result in a `ByteBuffer` to see whether it names content. On the patched JDK that took 70 to 150 ns, twice for each call.

## Other shapes

One worker of three slots ran each shape once to warm up, and once to be timed, with new arguments and checked answers. The builds took turns, twice. "No rows" is `5e3b6b29`, which has the first fix, and "rows" is `566d7414`, which has other work too.
Leaves are empty, and a parent has 200. Figures are the worker's us for a call, over scheduler, slots and garbage.

| Shape | `f31b5cb3` | No rows | Rows | Thousands of calls a second, first and last build |
| --- | --- | --- | --- | --- |
| `map` in a function | 2.89, 3.57 | 2.75, 2.97 | 2.13, 2.33 | 545, 433 to 479, 435 |
| Each item then makes a plain call | 7.09, 7.48 | 4.02, 4.42 | 3.33, 3.62 | 409, 398 to 492, 461 |
| A plain loop | 5.72, 6.22 | 5.32, 4.95 | 5.27, 5.68 | 402, 371 to 430, 419 |
| `fork` | 6.29, 6.17 | 5.45, 6.14 | 5.82, 5.32 | 273, 267 to 222, 238 |
| `map` in `main` | 5.28, 6.03 | 4.58, 4.78 | 4.10, 4.20 | 189, 173 to 172, 167 |

**Rows gain nothing in a plain loop or for `fork`.** A loop's time is in the interpreter that looks ahead. A fork is a group of one in the agenda, so none of its reads overlap another's.
The rates hardly moved, since the worker's cores were mostly idle. That of `fork` fell, and was as low without rows (227 and 237), so its cause is elsewhere and unknown.
`Cluster.map` and Python reach a worker as tasks, like `map` in `main`, and were not timed.

## On 32 cores

`SECONDS_EACH=8 bin/bench 0 10 100`, with `a9c5e494` and the same with all the steps above in turn. The host was overloaded: its virtual cores waited 250 to 610 s in each round of about 70 s, and longest in the last. **So these say little.**

| | No rows | Rows |
| --- | --- | --- |
| COST 0, million calls a second | 0.64, 0.62, 0.65 | 0.84, 0.86, 0.50 |
| COST 0, us a call over all nodes | 32.4, 26.9, 25.2 | 23.3, 23.1, 28.5 |
| COST 10, million calls a second | 0.58, 0.55, 0.58 | 0.56, 0.66, 0.39 |
| COST 100, efficiency | 70, 64, 73% | 67, 64, 56% |

The slots were a quarter busy at COST 0 in both.

## Checks

The simulator's `rows` and `calm-rows` keep every call as a row for as long as they can. They catch three planted faults: `row-claimed-twice`, `row-answered-unsaved` and `row-keeps-loser`.
Reading the code found one more fault. Slots took rows only when no other granted call was queued, so a few rows could wait until a long `map` of slow calls had ended. A slot now takes some of each (`slot/BodyQueue`).

## Wrong guesses

- That the scheduler's time went to waking on a cold core. Pinned to a core of its own it took 2.15 and 1.90 us, against 2.07. It sleeps only 350 times a second.
- That a smaller young generation would keep allocation in the cache. With 64 MB the slots were no faster, and collections took 6 us a call, because the calls in flight survive them.
- That arrays overlap their misses by themselves. The median map has eight items, so a batch of grants touches a dozen blocks, and each is three dependent reads from its rows.
- That prefetching a resumed thread's attempt, arguments and stack would pay. It moved about 3% of the samples into the prefetching, and we could not measure a gain.
- That a slot's hand was full. It was sized by the steps that were ready at the scheduler's last turn, which is often none. In a plain `map`, a quarter of the slots' time went to polling the queue.

## What stands in the way

By a profile of the third step with two workers, scaled to 6.7 us for each call of the stress model:

| | |
| --- | --- |
| Parking and resuming threads, on the slots | 1.5 |
| Finding a curve in the cache and copying it: four dependent reads | 0.55 |
| Encoding and hashing arguments, 2.4 times a call | 0.45 |
| The rest of the slots: the maps, decoding, results, queues, clocks and the model | 1.7 |
| The scheduler: TLS and the kernel | 0.4 |
| The scheduler: prefetching rows, results and requests | 0.6 |
| The scheduler: the rest, with no method above a thirtieth | 1.0 |
| Collections, which copy parked stacks and the cache | 0.5 |

- **Fewer parks is the largest lever.** Two workers on one stretch of top-level calls each ask for every curve, which is why 0.4 calls are first askers where, by arithmetic, about 0.17 curves are distinct. A stretch for each worker should about halve them. It was not tried.
- **On many machines it is the parked threads themselves.** In a night on 100 workers, each held 100,000 to 145,000 of them behind round trips of 100 to 150 ms, and spent 13% of its time copying their stacks in collections. Rows do nothing for that.
- **The prototype's scheduler did nothing for each row.** Ours visits a row four times. To get there, a hub must tell one worker's two claims of a key apart, so that lone rows need no table and can be granted by the block.
- **Where objects lie is luck.** In one JVM, reading a field of a `LoadedRoutine` took 8% of the slots' samples, probably because it shared a cache line with something that the scheduler writes.
- A task still has an attempt and a step of its own, and a `fork` a group in the agenda.

## Not done

The hangs 7.11, 14.6 and 14.7 are as they were, since rows replace none of the code in which they lie. A lost row is still found through its parent, like any call under 2 ms, so 7.1 stands for those.
