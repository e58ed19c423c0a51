# The whole night at COST 10

## The question

[A fifth of a night](what-limits-short-calls.md) ran at 23 million results a second once it was under way. Does that hold for all 4.1 billion calls, through every merge and with full stores? Nothing smaller than 800 workers' cores and a terabyte of disks can say.
The same cluster then runs the programs that nobody has tuned on.

## Method

The build was 0a45c645, on AMD EPYC virtual machines with round trips of 2 ms. There were 100 workers of 8 cores, 50 hubs of 4, and 14 stripes of five 6-core coordinators, so the servers had 620 cores.
Settings were the defaults, but for `--shards 10`, since a machine of 6 cores would lead only one. We took smaller coordinators than before to give every hub just two workers, and to have more disks.
The night was the new cluster's first run. Every figure is a single run, and none was repeated or left out. The cluster was held for nine minutes.

    knotwork stress --portfolios 40000 --scenarios 2000 --cost 10 --json

## The night

| Measure | Result | Goal |
| --- | --- | --- |
| From the first submission to the last answer | **151.0 s** | 180 s |
| Saved results a second | **26.6 million** | 23 million |
| Distinct calls, with this seed | 4,022,352,000, each of which ran once | |
| Digest | Right | |
| Longest wait between two answers | 0.2 s | |
| Valuations between two progress lines, in the second tenth and in the last | 2.7 and 2.9 million | No fall |

The whole command took 239 s, most of the rest being the client's own check of the digest. The first ten seconds did about a third of their share. Five coordinators were set aside for 30 to 56 s each, when their hosts took 47 to 62% of their time.

| Under way | Busy cores | Its main thread |
| --- | --- | --- |
| A worker | 7.3 of 8 | 66% |
| A hub | 2.2 of 4 | 71%, and up to 96% |
| A coordinator | 3.2 of 6 | 30% for each shard, and 42% for control |

So the workers' cores are now nearly full. This loads the servers as 6,400 cores would at COST 100, but with 100 workers in place of 800. That fleet has only been [simulated](trunks.md).

## Other programs

The workers' bare rates added up to 1,086 million units a second, and each bound follows from that. `Desks` was given 1,040 million, so the shares that it printed were three points higher than these.

| Program | Bound | Time | Share, against a goal of 75% | [On 512 cores before](spans-on-512-cores.md) |
| --- | --- | --- | --- | --- |
| `Fresh tree` | 28.7 s | 41 s | 70% | 54%, with a bound of 13 s |
| `Desks exposure`, untuned | 18.9 s | 23.9 s | 79% | 83% |
| `Desks backtest`, untuned | 18.9 s | 26.3 s | 72% | 69% |
| `Desks fit`, untuned | About 19 s | **Unfinished at 48 s** | Under 40% | 47% |

The three that ended were right. `tree` kept 7.5 to 7.9 of each worker's cores busy from its fourth second to its last four, so what it loses is CPU and not balance. `fit` never used more than 5, and fell to 2.

## One machine

The same build took turns with f2129ad9 on 32 idle cores, in `SECONDS_EACH=8 bin/bench 0 10 100 1000`. Every digest was right, and each call ran once. The ranges overlap, so one machine shows no clear gain or loss.

| Measure | f2129ad9, run by run | 0a45c645, run by run | Goal |
| --- | --- | --- | --- |
| Million calls a second at COST 0 | 1.23, 1.38, 1.49 | 1.35, 1.47, 1.52 | |
| µs of CPU for each of those | 19.4, 17.1, 15.8 | 18.4, 17.3, 16.5 | 7 |
| Million calls a second at COST 10 | 0.74, 0.85, 0.86 | 0.84, 0.89, 0.93 | |
| Efficiency at COST 100, in % | 80.3, 83.3, 83.6 | 83.7, 83.0, 86.4 | 90 |
| Efficiency at COST 1000, in % | 89.2, 92.1, 92.1 | 91.5, 90.5, 93.4 | 95 |
