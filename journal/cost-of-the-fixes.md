# What the fixes cost

The fixes in [`bugs/`](bugs) were timed together, and not one by one. The builds took turns on an otherwise idle machine of 32 AMD EPYC cores, with `SECONDS_EACH=5 bin/bench`.
The runs at COST 0 and 100 are of the build before the comparison of static state, which the stress model hardly has.

| Measure | ca269c89, run by run | With the fixes, run by run |
| --- | --- | --- |
| Million calls a second at COST 0 | 0.88, 1.35, 1.34 | 1.18, 1.09, 1.24 |
| µs of CPU for each of those | 25.2, 16.2, 16.7 | 19.0, 20.0, 18.4 |
| Efficiency at COST 100, in % | 78.5, 80.5, 81.4 | 72.1, 70.3, 73.9 |
| Efficiency at COST 1000, in % | 89.5, 90.9, 88.1 | 79.2, 81.1, 82.5 |

The first run of ca269c89 waited for its host's CPUs far more than any other.

I expected the second sync of [1.2](bugs/1.2-short-log.md) to cost most, and so the loss to shrink as calls grow. It is as large at 1.7 ms a call as at 170 µs.
So most of it is inside the program's own code. The check at each method's entry, from [5.9](bugs/5.9-uncovered-code.md), is the likeliest cause. That was not confirmed.

Not timed: the latency of a chain of calls, copying a large store, and a `Cluster` client's first call on a large library, which took 17 to 32 seconds with Strata on an overloaded machine.
