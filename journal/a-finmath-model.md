# A margin model on finmath, from the manual alone

Plain calls in parallel and values without codecs were built against a model on Strata. To see whether they carry over, a language model that had read only the manual
wrote a different program on finmath-lib 6.0.19. It ran on 7141cb5c. The program is not in this repository.

It finds each client's initial margin by historical simulation. Five `@Knot` functions call each other from three nested `for` loops, over clients in `main`, scenarios and trades.
They take and return finmath's own `AnalyticModel`, `Swap`, and European, Asian and Bermudan Monte Carlo products. There is no `map`, `fork` or codec.

## The first attempt was refused

finmath's `BermudanOption.getValue` keeps diagnostics in four private `lastValuation...` fields, so the function that priced it changed its argument. The refusal follows
the purity rule, and its advice worked: with those fields in `META-INF/knotwork/caches`, the unchanged classes ran. But the error names one field at a time and `explain` names none,
so it took four failed runs. Whether such a field is "only a cache" also takes a look inside the library: these have public getters, which the model never calls.

Nothing else had to change. All six runs that were compared with plain Java printed the same digits, including a variant that passes a `MonteCarloAssetModel` between functions.

## Speed

The cluster had 3 coordinators and 2 workers of 4 slots. Its machine had 32 cores and a load of 95 to 140 from other work, so these figures are rough. Each row is one run on a new seed, from the client's start.

| Clients x scenarios | Wall | The table's `CPU` over slots times wall | Plain Java |
| --- | --- | --- | --- |
| 8 x 50, four runs | 15.4, 16.2, 14.9 and 11.2 s | 65, 56, 66 and 70% | 69 s, with 44 s of CPU, for the first |
| 24 x 50 | 30.6 s | 85% | 146 s, with 109 s of CPU |
| 24 x 50, with `map` for the two outer loops | 33.2 s | 83% | |
| 1 x 400 | 14.4 s | 71% | |

The plain loops were as quick as `map`. A run with everything saved took 5.5 s at this load, which is most of what the short runs lose. Plain Java also calibrates the curves again for each client, which the cluster does not.

## Edits

| Edit | What ran again, of about 5,400 calls |
| --- | --- |
| A format string in `main` | Nothing |
| The tail's size in `margin` | The 8 calls of `margin` |
| The body of `swapValue` | The 1,173 swaps and their callers, and no option or calibration |

`knotwork diff` foretold each of these.

## What misled

- The table's `CPU` looks like time in a slot, not processor time. One run showed 62 s while the two workers' processes used 31 s. The shares above therefore say how full the slots were.
- The closing table often misses some executions, and shows them as duplicates. One cold run listed 3,411 executions for 3,723 distinct option values.
- `map` takes no lambda that throws a checked exception, and finmath's pricers do, so the version with `map` needed wrappers that the plain loops did not.
