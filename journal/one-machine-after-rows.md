# One machine, after rows and sections

Each table is of builds that took turns on 32 quiet AMD EPYC cores, at 3e02f521. The three tables were taken on three different hosts, so only figures in one table compare. Every digest was right.

## Beside the last release

    SECONDS_EACH=8 bin/bench 0 10 100

| Measure | c6f78b27, run by run | 3e02f521, run by run | Goal |
| --- | --- | --- | --- |
| µs of CPU for a call at COST 0 | 22.5, 19.4, 18.7 | 17.5, 14.8, 14.7 | 7 |
| Million calls a second at COST 0 | 1.10, 1.23, 1.34 | 1.34, 1.60, 1.69 | |
| The same at COST 10 | 0.70, 0.74, 0.80 | 0.89, 0.77, 0.91 | |
| Efficiency at COST 100, in % | 79, 84, 86 | 80, 85, 85 | 90 |

So a call costs about a quarter less, and long calls gain nothing that shows. COST 1000 was not run.

## Beside the peer

| Million calls a second | Hazelcast | 3e02f521 | Ratio of medians | Goal |
| --- | --- | --- | --- | --- |
| COST 0 | 0.67, 0.70, 0.76 | 1.18, 1.33, 1.41 | 1.9 | 3 |
| COST 10 | 0.60, 0.59, 0.62 | 0.83, 0.84, 0.84 | 1.4 | 2 |

On that host a call at COST 0 cost 20.5, 18.5 and 17.7 µs, so hosts differ by as much as the gain. The ratio at COST 10 had been 1.37 at c6f78b27, on yet another host.

## Where the CPU goes

These are the threads' times over 15.8 million calls at COST 0. Three runs agreed within a tenth on each row of over 1 µs.

| Threads | µs a call | The budget |
| --- | --- | --- |
| Slots | 6.4 | 3.7 |
| Workers' schedulers | 2.7 | 0.8, with garbage |
| Workers' garbage | 0.8 | |
| Hubs | 1.0 | 0.4 |
| Shard leaders and trunks | 1.6 | 0.6 |
| Logs, marks and Raft | 1.1 | 0.6 |
| Applying, merging and reading old results | 0.8 | 0.6 |
| Compilers, still at work after 15 s of warming up | 1.1 | |
| Control and the rest | 0.2 | 0.3 |

Workers are two thirds of it. They take 9.9 µs here, where [one worker alone](rows.md) took 5.4 to 5.8, and one of two about 6.6. So the cost grows with the workers that share curves, or with full cores, and we have not told those apart.
Rows were tuned on one and two workers. The next try should be measured on all four, and [a stretch for each worker](rows.md) is the first that we would make.
