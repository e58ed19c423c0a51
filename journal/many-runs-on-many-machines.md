# Three and ten runs at once, on separate machines

## The question

Three users who reran the model at once brought a cluster of 16 workers down, at 6d27e7b0. Three tries on one machine did not show that, so only separate machines can say whether the new bounds have ended it.
Do three and ten runs at once now end with right digests, beside 60 analysts, one slow coordinator and one killed worker? And how soon is the cluster idle after they are cancelled?

The cluster has the shape that first showed the collapse: two stripes of five 4-core coordinators, four hubs of 4 cores, 16 workers of 8 cores, and two machines for the clients.

## Method

Each run was `stress --portfolios 40000 --cost 10`, of a user of its own. One user had a weight of 240, and all others 1. The analysts each made a call twelve levels deep about once a second.
From 20 s on, one coordinator of the second stripe shared its four cores with four busy loops, and it stayed so. At 70 s a worker was killed. Round trips were 2 ms or more.
Hosts took 3 to 23% of the coordinators' time, and `health` named up to three of them as slow. Each row is one trial.

## Results

| | Three runs, 6d27e7b0 | Three runs, 45d70568 | One run, 45d70568 | Ten runs, 45d70568 |
| --- | --- | --- | --- | --- |
| Scenarios in each | 38 | 38 | 38 | 12 |
| Workers, before and after the kill | 16, 15 | 16, 15 | 15, with no kill | 15, 14, killed at 60 s |
| End | **Collapse** from 135 s. Stopped at 200 s, at about 60%. | 140 s | 49 s | 234 s |
| Digests | None | All right | Right | All right |
| Million results a second, between them | 2.4 at first, then falling to 0.03 | 1.65 | 1.57 | **1.04** |
| Nodes lost that nobody touched | All 15 workers | None | None | None |
| Live calls on the fullest worker | 1.6 million | 236,000 | 182,000 | 234,000 |
| Claims at the fullest shard | 3.8 million | 223,000 | 206,000 | 231,000 |
| Analysts' median, p99 and longest wait | 1.9, 77 and over 83 s | 0.8, 2.5 and 3.6 s | 0.6 s, and 3.4 s at most | 0.8, 3.4 and 6.8 s, in its first 180 s |

Three more runs were cancelled after 45 s. The workers' live calls fell from 2 million to 22,000 by 3.7 s after the commands were started, and to the analysts' 100 by 5.5 s. It had taken 127 s.
One analyst waited 9.5 s at about that time. Which step held it is not known.

## What that says

- **The collapse is gone,** and what a worker holds no longer grows with the runs.
- **Ten runs made 66% of one run's rate,** where the goal is 90%. One worker fewer explains 7 points at most. Two or three coordinators were set aside as slow in that trial, and one in the single run's, so the hosts may explain more. It was not traced.
- **Equal users did not get equal shares.** Of the nine in that trial, one ended after 89 s, one after 151 s, and five after about 233 s.
- **The bounds cost rate.** The old build reached 2.2 to 2.4 million a second in its first 45 s, with three times the work under way. The new one reached 1.5 there, and 2.2 at best. The two were not alternated, and the hosts' load varies.
- Slots were 20 to 60% busy throughout, so the workers still mostly wait for the servers.

A mistake cost one trial: the coordinators' folders were emptied between the builds, so the new cluster rightly held itself until `accept-loss`. All of this took 79 core-hours.
