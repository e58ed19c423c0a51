# Where a small call waits

## The problem

Sixty analysts each make a call a second that is twelve levels deep, and the goal is a p99 of 250 ms beside the night. Beside the whole night at fac5c5c8 the median was 0.8 to 1.0 s and the p99 3 to 7 s, and on the idle cluster they were 250 and 570 ms.
[An earlier count](the-slowest-coordinator.md) left 100 of 190 ms a level unexplained. It had divided a call's time by twelve, and so had charged the levels for all that is not a level.

## The tracer

`set-aside/tracer.patch` applies to fac5c5c8, and is not in the product. With `KNOTWORK_TRACE` naming a folder, each process stamps one hurried key in 16, every single top-level call and one log entry in 8, at each queue and each change of thread.
`bin/trace-table` joins the stamps. It sets two processes' clocks by the quickest trip each way, which we tried with 30 ms of skew on one machine.

The tables are from one run on a seventh of the night's cluster: 10 coordinators and 4 hubs of 4 cores, and 14 workers of 8. The night ran for 79 s at 2.5 million results a second. The host took half of one coordinator's cores, and a quarter of two others'.

| A whole call, in ms | Idle: mean | Beside the night: mean | Median | p99 |
| --- | --- | --- | --- | --- |
| The client renews its lease of the salts, at the control leader | 5 | **266** | 147 | 2,378 |
| The call waits for the control leader's thread, and for the end of its turn | 1 | **119** | 16 | About 800 |
| The levels, on the worker | 239 | 888 | 843 | 2,081 |
| The answer waits for the control leader's socket, thread and turn | 2 | **220** | 105 | About 1,600 |
| The other seven crossings | 11 | 38 | | |
| **All** | **258** | **1,531** | **1,431** | **3,924** |

| One level, in ms | Idle: mean | Beside the night: mean | Median | p99 |
| --- | --- | --- | --- | --- |
| The log: from an entry's leaving to its being applied | 6.8 | **22.2** | 13.0 | 133 |
| Waiting for an entry to leave | 1.5 | 4.9 | 0.1 | 66 |
| Six wires that end at a server | 5.7 | 11.2 | 1.1 each | 10 to 24 each |
| Two wires that end at the worker, with its pauses and its turn | 2.1 | 7.2 | 1.6 each | 24, 45 |
| Between a trunk's thread and a shard's, four times, with the shard's turn | 0.6 | 5.3 | 0.2 each | 15 to 30 each |
| The worker's scheduler and slots | 0.9 | 4.3 | | |
| The hub's threads, four times | 0.6 | 2.6 | | |
| A new leader's grace, and its line | 0 | 2.7 | 0 | |
| **All** | **18.5** | **61.3** | **44.4** | **310** |

The limit of a level is three round trips of 1.6 ms and two syncs of 0.4, or 5.6 ms. The two trips to the hub and back make it 8.8. **No patience, round or budget of frames shows in either table,** and nor does stealing, loading a program or waiting for a slot.
Every sampled key was hurried all the way. What a level loses, it loses in the tails of some twenty steps, on machines that wait for their hosts.

## What was changed

| Cause | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| [The control leader searched all stalled waits](bugs/search-for-cycles-stops-control.md) four times a second. | It stood still for 100 to 530 ms, on a grid of 250 ms. That is 600 of the 1,531 ms. | It searches from the fresh waits, and a slice of the rest. | With 3,000 new waits a second, the longest turn fell from 79 to 1 ms, and the CPU from 226 to 18 ms a second. With 8,000 they fell from 299 to 4, and from 300 to 86. That is the class alone, on one machine. |
| [`Repeated` was a fence](bugs/small-calls-behind-a-new-leader.md) in the lane to a new leader. | Waits of 8 to 15 s in the whole night, after moves to a slow machine | It waits in line, and is passed. | In `full-new-leader` the longest small call fell from 8.6 s or more to 1.0 to 1.2 s, in three seeds with this change alone taken out. |
| A key lost its hurry when it was repeated to a new leader, which then put it among the claims that it lets out slowly. | Reading the code | A lone claim keeps a bit for it, and a leader in its grace keeps such claims apart. | None in the simulator, whose leaders have too few claims to put off. `HurryScenarioTest` shows it with 40,000. |
| A night that a shard held back sent so little that it passed for a small run after a second. | In a stall of 9 s a worker sent up to 1,400 packets a second, in waves 2 s apart, against 470 at full speed. Its hub sent 7,000. We infer the cause. | A large run stays so while it has many calls under way. | Not measured. The simulator's night never fell that silent. |
| Every open run had a part in every turn of every worker. | 5% of a scheduler in the whole night's profile, and a quarter of one that has only the analysts | A run that has had nothing on a worker for 100 ms gets a turn each 10 ms. | None shown, and those shares are its limit. On cores that others kept full, two schedulers took 3.07 and 3.09 s in 15 s with it, and 3.01 and 3.13 without, while the calls' rate varied twofold. |

A slice finds every cycle, because one that is new has a new wait. Our first version also broke it there, but `RunScenarioTest` showed that it was then broken at another edge than where it had been entered. So a slice only looks, and a cycle sets off the whole search as before. A graph of up to 1,024 calls is always searched whole.

### On separate machines again

This run had 20 coordinators, 7 hubs and 28 workers, and made 6.8 million results a second, which is more for each worker than before. The build also had other changes, to the log and to workers' sockets. It is one run, so only the control leader's rows can be put down to the changes above.

| Beside the night, in ms | Before | After |
| --- | --- | --- |
| Renewing the lease, mean | 266 | 10 |
| All between the client and the worker, both ways, mean | 375 | 30 |
| A level: mean, median, p99 | 61, 44, 310 | 61, 47, 316 |
| **A whole call: median, p99** | **1,431, 3,924** | **741, 1,842** |
| The same on the idle cluster | 253, 386 | 201, 317 |

While two coordinators of five were cut off, a call took a median of 1.6 s and up to 10 s. The host stopped a third one's disk for 7 s of that time.

## Wrong guesses, and what was not built

| Idea | Verdict |
| --- | --- |
| All analysts gather on the worker whose hub answers first. | In the simulator, with one hub nearer by half a millisecond, 76% of the calls ran on one worker of 24. `set-aside/homes.patch` makes that 7%. But no call was quicker for it, and in the traced run the busiest of 14 workers had 17%. Not kept. |
| A witness should stand in for a holder that is always late, and not only for one that is 200 ms behind. | `set-aside/stand-in.patch` does that once a holder takes twice as long as the others and 10 ms more. With one holder 60 ms away, a simulated commit fell from 64 to 7 ms. On the 20 coordinators a level's log took a mean of 15.9 ms against 17.8, but a call's median was 738 ms against 741, and its p99 2,362 against 1,842. That is one run each, and it costs such groups a fourth copy of their log. Not kept. |
| Small calls wait for a slot. | They did on one machine, for up to 0.9 s, where 30 analysts shared two slots with a night of weight 240. That is their share. On workers of eight slots the p99 was 0.6 ms. |
| Each user loads a copy of the program. | A bundle has one copy on a worker, whoever runs it. |
| Direct links from workers to leaders | They would save four wires and the hub's threads, which is 4.5 ms of an idle level and 11 of a loaded one. But a worker would hold keys through two paths, and need a hub's rights at every coordinator. We judged a fifth not worth that in a round for bugs. |
| Renewing the lease of the salts ahead of a call | It saves 5 ms once the control leader keeps up, and an idle client would ask for ever. |
| Claiming a chain's next key together with its last | The next key is known only once the body has run, and a body may not run before its grant. |

## What stands in the way

**The goal is missed, and this path cannot meet it on these machines.** Twelve levels take a median of 200 to 250 ms on the idle cluster, and their limit through a hub is about 120.
Beside the night a level still takes 61 ms, and the levels are now 95% of a call. These figures are from the later run.

- The log is 19 ms of a level, since a small call's result shares entries with the night's, and an entry waits for all three holders. In the first run one starved machine's writes took 40 ms where its peers' took 3, and its groups' entries 44 ms where the others' took 12.
- The eight wires are 16 ms, and most of the rest is some twenty changes of thread, each with a tail of 10 to 20 ms.
- **The p99 is set by leads that move for load.** A new leader grants nothing until every worker has said what it holds, which took 0.4 to 1.2 s. About one key in a hundred met that, and a call has 31.
  A leader that hands over could pass on its table of claims, and then no grace would be needed. That is the next thing to build.
- Workers paused for a median of 95 ms, and for up to 470.
