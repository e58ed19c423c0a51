# A newcomer's day

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

The manual had just been cut by a third. To see whether it still suffices, a model played a risk analyst who has the archive of 0.3.0, and no source or journal.
Its cluster was that of `up` on three cores: five coordinators, and two workers of two slots. The machine's load was 55 to 66 on 32 cores, so trust the counts more than the times.

## Two runs that somebody else made

A VaR model had been run twice, with a slow trade and a changed quote planted in it. Two commands found both.

| Question | Command | Answer |
| --- | --- | --- |
| Which trade is slow? | `profile RUN` | T283 had all five slowest calls of `pv`, at 640 to 860 ms against a mean of 1.8 ms. A cold call of T9 took 850 ms, and was marked as cold. |
| Which quote changed? | `diff OLD NEW`, in 6 s | GBP's `par[6]` went from 0.04032657 to 0.04102657. |

The second run's profile does not show T283, since its results were saved. Somebody who looks only at the latest run would miss it.

## A new model

It prices 240 basket options in 12 books under 53 markets, by Monte Carlo. Hipparchus 4.0.1 solves for implied volatilities, fits smiles and draws the numbers, and ojAlgo 55.1.0 factors the correlations.
The market is a record of `HashMap`s and arrays. One trade has a stale quote, and its book catches the solver's exception from two calls down. There are four `@Knot` functions, with plain loops and streams.
The twin is the same jar under `java`, with a parallel stream over the books, on the same three cores.

It ran as first written, with no refusal, and every report that we compared equalled the twin's to the last digit. Times are for whole commands, and each row is one run.

| Run | Knotwork | Twin | Executions of `price` |
| --- | --- | --- | --- |
| Cold cluster | 23.0 s | 8.2 s | 12,720 |
| Warm, new inputs | 16.3 s | 8.1 s | 12,668 |
| The same again, with another seed | 11.0 s | 7.8 s | 12,668 |
| And again | 9.6 s | 7.5 s | 12,720 |
| Saved | 1.6 s | 6.3 s | 0 |
| Edited: the size of a bump in the top function | 4.8 s | 7.4 s | 2,868 |

Those are from a checkout with the fixes below. The archive, on a cluster that had run the VaR model, took 17.3 s at first, 12.1 s warm, 3.0 s saved and 6.8 s edited, and the twin 6.7 to 9.0 s.

So on three cores new work is slower than a parallel stream. In one warm run the workers used 20.9 s of CPU against the twin's 20.1 s, and the five coordinators, on the same cores, 6.5 s. A client takes 3 to 6 s more.

Some runs made 52 executions too many. We first suspected the stamps of machine inputs, since ojAlgo reads the number of cores. But there are 52 moved markets, and the extra results are 1.2 kB each, the size of the exception.
So we infer that looking ahead took the bad trade for a good one, and priced it under every market before its first call had thrown. That changes no answer.

From Python, a NumPy matrix of 300 by 300 was factored in 0.65 s, within 8e-16 of NumPy's own result. Arrays inside dictionaries and NumPy's scalars worked. A wrong shape and a misspelt field got clear errors, as did sorting an argument and calling from a parallel stream in Java.

## What misled, and was mended

| Place | Trouble |
| --- | --- |
| README | Its `javac` line names a jar that only a checkout has, so the first program did not compile. It now runs `Risk.java` directly. The archive has no `bin/test` either. |
| Functions | No page for authors named the API's Maven coordinates, or where Maven finds them. |
| Functions | Calls that start early were "certain to come", which the 52 were not. An error for a changed argument names the parameter, and no line. ojAlgo's banner went to `logs`, which made the outputs differ. |
| The table of a run | `CPU` added up to 37 s in a run of 10 s on three cores. It is time on slots, which only the page on sharing said. None of the pages that we read defined a slot. |
| Inspecting | It did not say that `--csv` refuses `--child` and cuts arguments short, or that arguments count from 1 while calls count from 0. |
| `profile` | [Its share of slots contradicted its chart.](bugs/profile-share-above-its-chart.md) |
| `call` and Python | Tables print `Model.smile`, and that name got only "Give its package too". The error now gives the full name (`ProgramFormsTest`). We do not accept the short name, since a new class could then break a script. |

## Left as it is

- Seventeen links in the archive's pages lead to the journal, the tests or the source, which it does not hold.
- `diff` and `inspect` cut each argument at 100 characters, so their lines are several screens wide and hard to tell apart.
- `diff` and `inspect` appear in `runs` among the analyst's own runs, and a run's id cannot be shortened.
- There is no CSV of a call's children, which is where the values of single trades are.
