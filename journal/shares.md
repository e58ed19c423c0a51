# Shares among users

## The problem

Each slot shared its time equally among runs, so one analyst's 30 runs left the night a thirtieth.

## Where to decide

Nested calls never pass the control leader, so dealing cannot enforce a share. A loop through the leader, with reports each half
second, would give the whole cluster to whoever is behind for a second at a time. Every wide run reaches every worker, so
a worker that is fair by itself is nearly enough, and it needs no messages. The accounts belong to the worker and not to a slot, so
that the time on reserves counts, and any slot can pay back a long call. With one user, a slot reads one flag for each handful of steps.

## What plain fair queueing gets wrong here

`UserSharesTest` plays four slots on a made-up clock. Those with no figure were found by reasoning, and not measured first.

| Case | What happens | Remedy |
| --- | --- | --- |
| The night has no work for a moment | The virtual time jumps to the debtor's, and a call of 20 s is forgiven. | The floor moves only with service. |
| The debtor's run ends | The debt goes with it. | An account stays until it is paid. |
| Calls take over 30 ms | Each run with no slot gets a reserve, so 30 runs get 30 threads. | Reserves go only to the user whose turn it is. |
| Weights of 240 and 1 | After one call of 50 ms, that user's next step waits for 12 s of slot time. | Advances |
| A user's work is on one worker of 800 | They get their share of that worker only. | The leader raises their weight there, as Linux does for a group on several cores. |
| A starved run holds a call that the night needs | The night waits at the pace of the small share. | The holder borrows the waiter's share. |

Advances took three tries. One purse of 3% with a burst of 1 s, for whichever lane had used least, gave the night 92.5% where it was due 99.6%: thirty
new runs of 900 ms calls all look light. Two smaller purses, for cool and warm lanes, kept within 5 points. But a new small run then took 2,025 ms for its
first call, behind the new large ones. Lanes with plenty of work in hand now get no advance, and that call takes under 250 ms.

A call that is 12 deep has 24 steps, and each waited for one of the night's steps to end. A cool lane now gets a reserve at once. With `bin/shares 20`, two workers of 8 slots asleep on
four cores, a night at cost 30,000 and weight 240, and large runs of 800 ms calls, that alone took the median from 288 ms to 118 ms, and the worst from 8.6 s to 1.7 s. That is one run each.

## Usage

It is the growth of each run's tally, written in the same batch as the tally. Workers report totals, so a new leader that restores both goes on from the same point.
Content is reported as increments, and an election can lose a second of those.

## The slots wanted

Counting what is queued made 1,400 maps of 1,400 leaves look like a few thousand calls, since the workers go deepest first. So a call that has not begun counts for the widths of the maps
seen beneath its depth, as in Knuth's estimate of a search tree. The product stops at two levels, because in a recursion over shared calls it would grow without limit. `SharedClusterTest` requires
between 1.5 and 2.5 million for that tree.

## A submitted night beside 60 analysts

`bin/shares` gives the night a weight of 4 beside one busy analyst with 30 large runs, and 59 who make only small calls. Halfway it kills the worker that runs `main`.

| Machine | Night, before | Night, after the kill | Small calls: median, p99, worst |
| --- | --- | --- | --- |
| 32 idle cores, 4 workers of 6 slots, 15 s each | 80.1% | 69.5% | 83, 353, 470 ms |
| The same again | 80.0% | 69.0% | 93, 247, 475 ms |
| 4 cores, 3 workers of 8 slots asleep, 30 s each | 80.2% | 68.1% | 95, 470, 660 ms |

A third run on 32 cores, the first of the three, met its limit of 95 s with no output. The others took 90 s, and its cores waited 24 s for their host, so it was probably only slow.
The second window includes the restart of `main`, while the night has no calls and the analysts get its share. Each night went on in a second attempt, and none was followed to its answer.
Before brief steps had a reserve, two runs on 4 cores at half that cost had a p99 of 1,005 and 1,068 ms.
