# Keeping the shallowest work on offer

## The problem

Programs of plain calls filled a large cluster, and then left most of it idle: a tree reached 41% of its bound on 512 cores. A thread looked ahead only while its own worker had under two steps for each slot,
so the siblings of the oldest calls, which hold nearly all of a tree's work, stayed hidden in waiting stacks. What was found was claimed at once, since the window is 80 ms wide. And a worker offered only what exceeded four round trips of steps.

The simulator had no looking ahead, so it could not show this. `PlainLoop` now models it, at 60 us a pass, and `plain-tree` plays the tree with calls of 3 ms on 32 workers of 8 slots.

## The rule

- The last two requests for each slot in the agenda's order, which are the shallowest, are a *stock*. They are opened only up to the window that hides the round trips, and always count as spare.
- While the stock is short, threads that have waited eight round trips look ahead, the oldest first. While the slots are short of work, any do.
- While top-level calls are dealt there is no stock, since nobody steals.

| Simulated, one seed | Before | After |
| --- | --- | --- |
| `plain-tree`, share of the slots' time | 15% | 89% |
| Workers' executions off the mean | 533% | 3% |
| `plain-grid`, on 4 workers of 8 slots | 55% | 56% |

The three parts were not tried apart. Nothing was run on more than 32 real cores.

## On 32 real cores the limit is another

We expected idle tails there too. But the cores were 90 to 97% busy, with overhead. These are single runs on a new local cluster, with bounds of about 5 s, the client's start included, and right answers.
"Before" is the scheduler from before [the one order](one-order.md), and "after" has that and the stock. The host was busy during the first `tree` and `bump`.

| Share of the bound | Before | After | Slots' CPU-seconds after, for about 163 of work | Compilers | Servers |
| --- | --- | --- | --- | --- | --- |
| `tree` | 34% | 40% | 215 | 45 | 22 |
| `bump` | 40% | 54% | 187 | 20 | 9 |
| `hierarchy` | 47% | 48% | 185 | 36 | 17 |
| `grid` | 35% | 36% | 187 | 45 | 41 |
| `skew` | 57% | 58% | 162 | 15 | 6 |
| `refs` | 63% | 63% | 164 | 14 | 6 |

The first 1.3 to 2 s of each run use under a quarter of the cores, for the client's start and for loading the program. With the compilers, that alone keeps a cold run of 10 s under 80%. **The goals are missed.**

## Cheaper passes

| Change | What a profile had shown |
| --- | --- |
| A loop that has read eight elements of unknown arrays since the last call is put in doubt, and so costs a few rounds | In `hierarchy`, 37% of the slots' samples were the interpreter adding up vectors of 250 unknown numbers. |
| The stack walker's first batch is as deep as the function's last pass needed, and methods are found by the JVM's token | An earlier profile had 82% of a pass in reading the stack. By the JDK's source it read 22 frames for 13. |
| A constant's kind is decoded once, and the check for files is kept for the pass | 5% of the passes in `hierarchy`, and 13% of those in `tree` |

A loop over results may also compute a later call's arguments. If a pass holds a call after giving up a loop, it is repeated, and that function's loops are followed to their ends from then on.

These were measured together with the stock and with the scattering below, once, on a host that withheld a third of the CPU. So only CPU-seconds mean much: the slots took 184 s in `tree` against 213 unfinished, 183 in `hierarchy` against 204,
and 197 in `bump` against 203. Passes are still rationed by `Forecast`. `bump` printed no hint about serial calls in any run, before or after, so that suspicion was not confirmed, and the hint that once named a `map` was not reproduced.

## Chains

On an idle cluster we found no timer on a chain's path. A level took 3.0 to 5.0 ms on four shared cores, falling from run to run as the JVMs warmed, and 4.4 ms over 500 levels on a new cluster of 32 cores, loading included. The goal of 2 ms is missed.

Beside other work there was one. A run with nothing in hand sent with a patience of 0.5 ms, so that shards would not take the cluster for idle, and they then kept up to 20 ms between entries.
Such messages now carry `Patience.AT_ONCE`, which makes the entry due without resetting the gaps. Neither the gain nor the cost to the large run has been measured. A chain within a busy run still has that run's patience.

## Tried and dropped: scattering every call of a deep recursion

In a grid, the worker that is quickest while cells are being found comes to hold most of them, and they cannot move. The commit "Scatter every call of a deep recursion while parents park in a crowd" sent plain calls to their hash's owner too.

| | Without | With |
| --- | --- | --- |
| `plain-grid`, simulated | 56%, with executions 58% off the mean | 75%, and 4% |
| The real `grid`, on the busy host | Slots under 15% for 9 s, while cells were found | For 10 s. Neither run ended in 22 s. |

Each level of the descent takes more hops, and on real processes the descent is the larger loss. A scattered call also needs a second attempt for its task, and `DeepChainsTest` then filled its heap nine levels short of the depth limit.
A real gain needs a quicker descent first.

## Not begun

The scheduling thread is still on the path of each call. Neither slots that own their calls nor two schedulers in a JVM were built.
