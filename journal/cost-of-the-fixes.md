# What the fixes cost

The fixes in [`bugs/`](bugs) were timed together, and not one by one. The builds took turns on an otherwise idle machine of 32 AMD EPYC cores, with `SECONDS_EACH=5 bin/bench`.
The runs at COST 0 and 100 are of the build before the comparison of static state, which the stress model hardly has.

| Measure | ca269c89, run by run | With the fixes, run by run |
| --- | --- | --- |
| Million calls a second at COST 0 | 0.88, 1.35, 1.34 | 1.18, 1.09, 1.24 |
| µs of CPU for each of those | 25.2, 16.2, 16.7 | 19.0, 20.0, 18.4 |
| Efficiency at COST 100, in % | 78.5, 80.5, 81.4 | 72.1, 70.3, 73.9 |
| Efficiency at COST 1000, in % | 89.5, 90.9, 88.1 | 79.2, 81.1, 82.5 |
| Seconds for `bin/swaps 32`, cold | 6.66, 4.91, 4.75 | 8.64, 6.97, 8.54 |
| The same with warm workers | 1.32, 1.58, 1.46 | 2.91, 2.83, 2.82 |
| The same when all is saved | 0.86, 0.83, 0.84 | 1.62, 1.66, 2.04 |

The first run of ca269c89 at COST 0, and the last run of the Strata model with the fixes, waited for the host's CPUs far more than the rest.
The Strata model loses most. Its values are larger, since [every field is copied](bugs/5.3-dropped-fields.md), and a swap encodes to 1,829 bytes in place of 1,325. Where the rest goes was not measured.

I expected the second sync of [1.2](bugs/1.2-short-log.md) to cost most, and so the loss to shrink as calls grow. It is as large at 1.7 ms a call as at 170 µs.
So most of it is inside the program's own code. The check at each method's entry, from [5.9](bugs/5.9-uncovered-code.md), is the likeliest cause. That was not confirmed.

Not timed: the latency of a chain of calls, copying a large store, and a `Cluster` client's first call on a large library, which took 17 to 32 seconds with Strata on an overloaded machine.
