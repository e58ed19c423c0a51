# One machine after the redesigns

Here ab108c9b took turns with the release 17e28782 on an otherwise idle machine of 32 AMD EPYC cores. The commands were `SECONDS_EACH=8 bin/bench 0 100 1000` and `bin/swaps 32`. Every digest and total was right.

| Measure | 17e28782, run by run | ab108c9b, run by run |
| --- | --- | --- |
| Million calls a second at COST 0 | 0.85, 1.50, 1.30 | 1.18, **0.29**, 1.16 |
| µs of CPU for each of those | 26.4, 15.5, 17.5 | 18.9, 26.1, 19.6 |
| Efficiency at COST 100, in % | 65.1, 76.9, 76.3 | 74.6, 66.6, 78.8 |
| Efficiency at COST 1000, in % | 79.0, 84.4, 84.2 | 89.1, 90.3, 89.1 |
| Seconds for the Strata model, cold | 8.4, 7.1, 6.8 | 8.9, 8.2, 7.9 |
| The same with warm workers | 3.0, 2.6, 3.1 | 3.6, 3.2, 3.2 |
| The same when all is saved | 1.8, 2.0, 1.9 | 3.3, 3.5, 3.1 |
| Seconds that the machine waited for its host's CPUs | 84, 2, 4 | 32, 4, 31 |

Only COST 1000 has gained, by five points, from [the woven loops](woven-loops.md). The saved Strata run is still as slow as [the fixes left it](cost-of-the-fixes.md).

**One run at COST 0 took 28 s in place of 7, on a quiet host,** and the run at COST 100 after it was slow too.
Its logs were not kept, and the cause is not known. Eighteen more runs at COST 0, on six new clusters, had no stall of over 0.2 s and no warning in a node's log.

Those runs also set the two ways of mapping side by side. `mapRange` made 1.33 million calls a second (0.95 to 1.46, twelve runs), and `--items` made 1.27 (1.13 to 1.44, six runs). So one machine shows no clear gain.
