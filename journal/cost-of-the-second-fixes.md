# What the fixes since 02897ca5 cost

The fixes removed shortcuts on the path of a call: a `Ref` is compared at every pass, waits only park, strands are pinned at the scheduler's locks, and results carry their origins. This entry times them together. None was timed by itself.

The two builds took turns on an otherwise idle machine of 32 AMD EPYC cores, three times each, with no warm-up round. Each turn ran `SECONDS_EACH=10 bin/bench 10 100 1000`, `bin/swaps 32`, and a VaR model on Strata with 2,000 swaps and 250 scenarios on a default local cluster. The VaR report was the same in every run.

| Measure | 02897ca5 | 69fdf75a |
| --- | --- | --- |
| Million calls a second at COST 10 | 0.73, 0.82, 0.88 | 0.83, 0.85, 0.83 |
| Efficiency at COST 100 | 82.1, 84.5, 86.9% | 82.8, 82.3, 82.3% |
| Efficiency at COST 1000 | 89.6, 90.5, 93.8% | 91.2, 90.7, 90.4% |
| Swaps, cold | 7.65, 5.31, 4.80 s | 6.89, 5.17, 5.26 s |
| Swaps, warm | 2.33, 1.91, 1.84 s | 1.93, 1.92, 2.05 s |
| Swaps, all saved | 1.31, 1.09, 1.14 s | 1.06, 1.04, 1.04 s |
| VaR, cold | 12.72, 10.43, 9.47 s | 12.18, 10.06, 10.38 s |
| VaR, warm | 4.04, 3.75, 3.47 s | 3.78, 3.66, 4.04 s |
| VaR, all saved | 0.78, 0.80, 0.65 s | 0.70, 0.66, 0.75 s |

No median of the later build is worse than the earlier build's worst run. The machine grew faster from turn to turn, and in the last two pairs the later build was 2 and 5 points behind at COST 100. So a cost of a few percent is likely, but three runs do not show it.

These models miss the largest cost. A tester model gave one `Ref` of 80 MB to 4,000 calls from the code that made it. That took over 50 s, against 0.75 to 3.7 s before [12.1](bugs/12.1-bumped-ref.md), in single runs on four shared cores.

## Two later turns

The same again, each time beside 02897ca5. The second candidate was a trial merge of the fixes for overtaken writers, draws, static state and short lost calls. Its figures for COST 10 and 100 were cut from the output by mistake.

| Measure | 02897ca5 | 1825d213 |
| --- | --- | --- |
| Million calls a second at COST 10 | 0.72, 0.76, 0.82 | 0.72, 0.77, 0.78 |
| Efficiency at COST 100 | 82, 80, 84% | 70, 80, 81% |
| Efficiency at COST 1000 | 89, 89, 91% | 88, 87, 91% |

| Measure | 02897ca5 | The trial merge |
| --- | --- | --- |
| Thousand calls a second at COST 1000 | 16.2, 16.7, 16.5 | 16.3, 16.7, 16.4 |
| Swaps, cold | 7.94, 5.44, 5.29 s | 7.29, 5.49, 5.70 s |
| Swaps, warm | 2.14, 2.05, 2.20 s | 2.30, 1.87, 2.02 s |
| Swaps, all saved | 1.27, 1.18, 1.20 s | 1.16, 1.09, 1.11 s |
| VaR, cold | 12.43, 10.75, 11.21 s | 12.11, 11.73, 10.86 s |
| VaR, warm | 4.55, 3.71, 3.96 s | 4.30, 4.06, 4.00 s |
| VaR, all saved | 0.71, 0.78, 0.92 s | 0.71, 0.73, 0.81 s |

## After short calls were named

The same again, with runs of 12 s. The machine's host was short of CPU during the first pair.

| Measure | 02897ca5 | 2456f27b |
| --- | --- | --- |
| Million calls a second at COST 10 | 0.61, 0.83, 0.86 | 0.75, 0.83, 0.84 |
| Efficiency at COST 100 | 82, 84, 86% | 80, 83, 82% |
| Efficiency at COST 1000 | 91, 92, 93% | 88, 91, 88% |

So all the fixes together cost two to three points. They were not timed one by one.
