# A call for each trade and scenario, and tiny calls beside long ones

## A swap model on Strata

Its natural shape makes 2 million calls of `pv(trade, market, scenario)`, each of which asks for `curve(currency, market, scenario)`. The market is a record of `TreeMap`s. The goal is 1.5 times a parallel stream.

At 9c1ee776, on five cores of a busy machine, the stream took 6.7 and 8.9 s. One worker and three coordinators on those cores took 92 s when new and 65 s when warm, with the same output byte for byte.
In the warm run the slots used 149 s, or 75 µs a call, the servers 46, the client 27, collections 20 and the scheduler 16. So even with slots as quick as the stream's, that run would have missed the goal.

| Part of the slots' samples, in a warm run of a quarter of the size | Share |
| --- | --- |
| The model's pricing | 30% |
| Copying the arguments for each body | 29% |
| Of that, writing the links of the copied trees | 21% |
| Encoding arguments that are passed on | 26% |
| Of that, walking them anew, and not comparing them with a snapshot | 13% |

Each link of a tree was written by looking up a method of `Unsafe` by name and invoking it by reflection. It now goes through a constant method handle, as reads did. We did not time that change.
Why some arguments are walked anew for each call was not found.

### On 32 cores

These are single runs with that change, on one new cluster, with the client's start. A warm run is the second, on other data, and its output was the stream's. **Every goal is missed.**

| Model | Parallel stream | First run | Warm | Warm over the stream | Goal | Warm CPU-seconds of the slots, and of the workers' compilers |
| --- | --- | --- | --- | --- | --- | --- |
| The natural shape | 4.2 s | 28.8 s | 14.3 s | 3.4 | 1.5 | 163, 38 |
| A call for each trade, over all scenarios | 4.0 s | 7.3 s | 6.7 s | 1.7 | 1.1 | 53, 20 |
| VaR and PV01, 250 scenarios | 3.7 s | 14.3 s | 6.4 s | 1.7 | 1.1 | 49, 24 |
| Exposure on finmath, 10,000 paths and 40 counterparties | 8.3 s | 15.1 s | 13.6 s | 1.6 | 1.1 | 143, 8 |

In each warm run the slots used at most 11 of the 32 cores on average. So the first question is what they wait for, which we did not trace.

### A warm run is not warm

A second run of a million calls at 6d27e7b0, on six busy cores, had these shares of the workers' samples: slots 58%, compilers 30%, schedulers 8%. The model has a `@Cache`, so each run gets [a new copy](copies-for-runs.md) of it and of Strata.
On the slots, pricing took 49%, decoding arguments 12%, encoding them 10% and hashing 3%. The client used 22 s of CPU beside the workers' 80, for 20,000 calls.
So even with no cost for a call, a run compiles the library once in each worker, where the stream does so once. Nothing was changed for that.

## Tiny calls beside long ones

`Screening` in `verify/bench/kinds` has calls of a microsecond, of which one in 400 takes 100 ms. On a new cluster on 32 cores it reached 66% of its bound in 26 s before [these changes](unfolding-lattices.md),
and 71% in 31 s at a larger size after them, in one run each. None of them was aimed at it. The slots use 27 to 30 cores once the compilers have finished, which takes about eight seconds.

Another program of this kind had fallen from 55% at 02897ca5 to 41% at c6f78b27, in runs of 10 s. That was not bisected, and its cause is not known.
`Screening` shows little of that fall today. With 7 s of work it reached 55% and 57% at 02897ca5, and 53% now. With 22 s it reached 74% there, against the 71% above.
The slots' CPU is the same, and the compilers use about 10 CPU-seconds more.
