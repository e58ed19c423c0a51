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

## Tiny calls beside long ones

`Screening` in `verify/bench/kinds` has calls of a microsecond, of which one in 400 takes 100 ms. On a new cluster on 32 cores it reached 66% of its bound in 26 s before [these changes](unfolding-lattices.md),
and 71% in 31 s at a larger size after them, in one run each. None of them was aimed at it. The slots use 27 to 30 cores once the compilers have finished, which takes about eight seconds.

Another program of this kind had fallen from 55% at 02897ca5 to 41% at c6f78b27, in runs of 10 s. That was not bisected, and its cause is not known.
