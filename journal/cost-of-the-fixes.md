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

## With the fixes of inputs, caches, constants and streams

The same commands, at 5c6cae6e, on another such machine. A few mendings of those fixes came afterwards, and were not timed.

| Measure | ca269c89, run by run | With the fixes, run by run |
| --- | --- | --- |
| Million calls a second at COST 0 | 1.05, 1.62, 1.60 | 1.20, 1.29, 1.32 |
| µs of CPU for each of those | 22.6, 14.2, 14.6 | 19.4, 18.1, 17.7 |
| Efficiency at COST 100, in % | 78.7, 82.8, 85.1 | 73.8, 75.1, 74.7 |
| Efficiency at COST 1000, in % | 89.8, 91.2, 89.7 | 83.6, 82.9, 82.6 |
| Seconds for `bin/swaps 32`, cold | 6.14, 4.97, 4.58 | 7.75, 6.51, 6.85 |
| The same with warm workers | 1.48, 1.32, 1.29 | 2.35, 2.42, 2.51 |
| The same when all is saved | 0.82, 0.77, 0.70 | 1.76, 1.60, 1.63 |

The first run of ca269c89 again waited for the host's CPUs. Empty calls are now 20% slower than the release, where they were 12%. The other ratios are as before, or a little better.
The two sittings were on different hosts, so that difference is not established.

Half of `main`'s samples in the warm Strata run were in encoding arguments, mostly in the search for constants (`StaticScope.refresh`). That is the first place to look for its lost second.

The largest costs show in neither model. A `map` whose lambda calls an `acceptFirstAnswer` function ([3.3](bugs/3.3-past-a-throw.md)), or in `main` uses a `@Cache` ([half-made caches](bugs/half-made-caches.md)), makes its calls one at a time.

## With the fixes of lost work, waiting parents, locks and runs' states

The same commands, at a254de47, on a third such machine.

| Measure | ca269c89, run by run | With the fixes, run by run |
| --- | --- | --- |
| µs of CPU for each call at COST 100 | 200, 204, 203 | 236, 220, 221 |
| Efficiency at COST 1000, in % | 90.1, 87.6, 92.1 | 80.9, 81.6, 80.8 |
| Bytes for each of those calls | 302, 336, 306 | 442, 451, 495 |
| Seconds for `bin/swaps 32`, cold | Not run | 8.32, 7.15, 7.05 |
| The same with warm workers | Not run | 3.25, 2.31, 2.34 |
| The same when all is saved | Not run | 1.93, 1.68, 1.63 |

Efficiency at COST 1000 is two points below the last sitting's, and the release's is unchanged. The Strata model is about as it was.
I cut the output too short, and so lost the figures for COST 0 and the efficiency at COST 100. The release's `bin/swaps` did not start, because I had not set `JAVA_HOME` for it.

Not timed: a new first answer, which now takes three nested calls and three saves, and a plain loop over a function that handles files, which is now serial.

## With the fixes of first answers, JSON and unreached calls

The same commands, at 1dc96121, on a fourth such machine.

| Measure | ca269c89, run by run | With the fixes, run by run |
| --- | --- | --- |
| Million calls a second at COST 0 | 0.97, 1.58, 1.59 | 1.05, 1.24, 1.13 |
| µs of CPU for each of those | 23.5, 14.4, 14.3 | 21.9, 19.1, 19.9 |
| Efficiency at COST 100, in % | 77.6, 82.0, 83.1 | 73.5, 75.6, 73.7 |
| Efficiency at COST 1000, in % | 85.4, 88.6, 90.3 | 80.4, 82.5, 80.6 |
| Seconds for `bin/swaps 32`, cold | 6.51, 4.54, 4.83 | 7.69, 6.30, 6.97 |
| The same with warm workers | 1.31, 1.24, 1.47 | 2.49, 2.38, 2.68 |
| The same when all is saved | 0.86, 0.78, 0.75 | 1.67, 1.60, 1.61 |

The first run of ca269c89 waited for the host's CPUs, as in every sitting. Empty calls are 28% slower than the release.

## With the fixes of turns, first answers' keys, copies, caches and the JDK

Here 6f3943aa alternates with the release 17e28782, on a fifth such machine. The commands were `SECONDS_EACH=10 bin/bench 0 100 1000` and `bin/swaps 32`. Every digest was right.

| Measure | 17e28782, run by run | With the fixes, run by run |
| --- | --- | --- |
| Million calls a second at COST 0 | 1.01, 1.57, 1.27 | 1.36, 1.32, 1.20 |
| Efficiency at COST 100, in % | 70.9, 77.7, 76.1 | 74.0, 75.5, 74.4 |
| Efficiency at COST 1000, in % | 83.6, 85.1, 84.2 | 83.5, 82.7, 82.7 |
| Seconds for `bin/swaps 32`, cold | 6.56, 6.06, 6.39 | 6.93, 8.67, 7.79 |
| The same with warm workers | 2.48, 2.13, 2.82 | 2.86, 3.35, 3.26 |
| The same when all is saved | 1.43, 1.57, 1.56 | 3.06, 3.16, 3.34 |

The release's first run waited for the host's CPUs. The stress model lost a point and a half at COST 1000, and the other two are within the release's range.
**A saved Strata run takes twice as long.** It took 1.6 s at 1dc96121, so the cause lies among the latest fixes, after 55e3c35a. It was not bisected, and no fix was timed by itself.

Two costs show in neither model, and are single runs on a busy machine. A `map` whose items each need a new first answer that reads a file is [now serial](calls-out-of-turn.md): 459 of 8,000 calls of 100 ms ended in a minute on 160 slots.
Storing and reading a `Ref` of a million records takes 3.1 to 4.1 s, where it took 1.5 to 2.2.

An earlier sitting, at 9d7145fe, [never ended](bugs/stress-ran-serially.md).
