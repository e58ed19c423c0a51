# Lattices, hungry thieves, and where 32 cores go

## Where the time goes

These are single runs of `bin/unseen 10` on 32 idle cores, before the changes below. Each had about 275 CPU-seconds of work and a bound of 8.5 s. The cluster was new, except for the rows marked as second.

| Program | Share of the bound | Slots' CPU-seconds | Compilers | Other threads of workers and servers |
| --- | --- | --- | --- | --- |
| `bump` | 58% | 312 | 43 | 28 |
| `hierarchy` | 66%, and 71% as second | 279 | 39 | 30 |
| `grid` | 44% | 300 | 53 | 83 |
| `tree` | 52%, and 60% as second | 346 | 44 | 39 |
| `skew` | 58% | 287 | 40 | 29 |
| `hot`, second | 47% | 318 | 41 | 148 |
| `refs` | 66% | 277 | 33 | 24 |
| `argument`, second | 67% | 289 | 20 | 13 |

The slots are idle for the first 1.5 s, and the compilers and the other threads take over 2 s of the machine. So no order of work would take a new cluster beyond about 70%.
`hot` spends 46 s in collections and 114 in the kernel. `grid` uses five cores for its first 5 s, while its cells are found.

We took the excess in `tree` for looking ahead. A profile gave passes 4% of the slots' samples, and the program's own loop nearly all the rest. Why that loop is slower there than in `refs` is not known.

## Thieves starved beside busy workers

In the last third of `tree`, one worker had nothing ready and did a third of its usual steps, while the others were full. It needed 700 chains to hide its round trips, and each steal brought at most half of a stock of 16 small subtrees.
The simulator's tree had calls of 3 ms, and hid this. `fine-tree` has calls of 0.3 ms.

The stock now grows to four times what a thief asks for, up to half the window, and falls back 250 ms after the last thief. More waiting threads are woken in a turn to fill it.

| `fine-tree` on 8 workers, one seed | Slots' time used | Executions off the mean |
| --- | --- | --- |
| A fixed stock | 70% | 28% |
| One that grows | 84% | 5% |

## A lattice

Each cell has three callers, and the worker nearest to the shard wins most races for it. Early calls were scattered, but most are duplicates, and the plain calls that begin most cells were not.

| Slots' time used, and executions off the mean, simulated on one seed | `plain-grid` | `wavefront` |
| --- | --- | --- |
| As last recorded | 56%, 58% | 83% |
| Scatter one key in 2, plain or early | 64%, 35% | 80%, 4% |
| One in 4 | 60%, 43% | 78%, 5% |
| One in 8 (the commit "Scatter a sample of a lattice's calls") | 63%, 35% | 53%, 83% |
| One in 4, and all while 32 cells over its share. **Chosen.** | 77%, 7% | 79%, 4% |
| One in 8, and 32 | 75%, 15% | 76%, 6% |
| One in 8, and 128 | 78%, 2% | 73%, 5%. On 8 workers it was 18% off, and failed its test. |
| One in 16, and 64 | 74%, 20% | 77%, 11% |

A sample alone fails, since the quick worker wins the next race. But the sampled keys are shared evenly by their hash, so each worker learns from them its fair share of all cells, with no message (`Lattice`).

## Timers while slots are idle

A worker with calls queued waited at least 4 ms for company, on the grounds that a wider window hides that. It cannot while claims are paced for a function of unknown cost, or while too few calls have ended for the window to grow.
That is just the state at a run's start and in a lattice's descent. Those cases now wait for nothing. Claims on their way also count as work in hand before threads are woken to look ahead. Neither was timed by itself.

A level of a chain took 1.64, 1.68, 1.70 and 2.58 ms in four runs of 1,000 levels, on a warm cluster with one coordinator on four shared cores.
**A chain within a busy run still has that run's patience.** Nothing tells it from the thousands of chains in a tree, and hurrying all those would end batching.

## Not built

- Loading a program on every worker as soon as its run spreads. On 32 cores a new program cost about 0.3 s more than a loaded one, and the client's start is most of the ramp.
- Naming every short call to the control group, which would end bug 7.1. It would cost five messages a call.
