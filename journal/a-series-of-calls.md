# Calls that follow each other

## The problem

A dependent call took 8 to 10 times longer inside a busy run than on an idle cluster, and the goal is twice. Twelve levels took 218 ms with round trips of 2 ms, and the goal is 130.

## Inside a busy run

Such a call has its run's patience at every hop, and twice waits behind the run's ready work. From its fourth wait, a body's claims and commits are now [hurried](passing-the-bulk.md). Its callee and its own next step go first on the slots, and its news wakes the scheduler (`worker/core/Series`).

Hurrying every such body was rejected on paper. A hurried call costs a log entry of its own, and a model whose positions each read five curves would have hundreds a second on every worker. So a worker picks about one body a second, and
doubles the number of waits that it asks for whenever more come. A long loop then stands out from many short ones. Putting these steps among the due ones was rejected too, since a run of long calls would then open every reserve.

One body made 150 calls in turn, alone and beside wide maps of the same run. There were three coordinators and one worker of four slots on five cores, and one cluster for each row. The first round was cold and is left out.

| ms for a call, round by round | Idle | Busy | The maps' calls a second |
| --- | --- | --- | --- |
| 7477f2b4 | 3.8, 3.4 | 74 | 27,000 |
| With series, and with rows | 4.5, 3.9, 3.3 | 16, 11, 10 | 22,000, 16,000, 27,000 |

So it is three times the idle figure, from twenty, and **the goal is missed.** The slots fill four of the five cores, so we suspect that each of a hop's dozen wake-ups waits for one. That was not traced. The maps lost up to 40% in these short rounds, in which the loop's own entries are most of the servers' work.

## Dealing while the acceptance is logged

A single top-level call is dealt as soon as it is admitted, which saves a round trip and two syncs, or about 5 ms by arithmetic. It was not timed alone.

The plan was to mark such a call as ahead of its turn. But the mark passes to all its callees for good, so a call that reached a door after an hour would begin again. The client already knows whether a function can reach a door, so only those that cannot are dealt early, unmarked.
An answer is not held back either. A call that has its answer cannot be dropped, and one that is lost unaccepted has only saved some results.

## Twelve levels

A level is five round trips and two syncs. In the simulator twelve take 155 to 160 ms, so **130 cannot be met on this path.** Direct links from workers to leaders would make it three round trips, or about 115 ms. They are not built.
Real processes took 280 ms on five cores, and 330 to 380 on large new clusters whose servers had compiled little. On the five cores, each 1 ms link took 1.9 ms from sender to role. So the nodes' own time is now worth more than those two trips.

## A tail that is not from this

The simulator's `late` gave 76% on some seeds after these changes. f31b5cb3 has the same least figure in 96 seeds, and undoing five of the changes in turn left it. The root's worker parks 40 parents before it notices, and then gets an even share of what it scatters.
Leaving that share unstarted for six round trips (`own-share.patch` of commit b075b937) gained nothing, since short steps have widened the window by then.
