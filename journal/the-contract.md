# One contract for functions

**Problem.** Three rounds of fixes had tried to make impure functions behave as on one machine. About thirty wrong answers, second answers and leaks were still open at c6f78b27, and the machinery made sound programs serial.

**Decision.** A function computes, `acceptFirstAnswer` is the one door, and all else is an error. [The index](README.md#the-contract-for-functions) lists the entries on each part.

**What testers found.** Two models that had written none of it ran programs against it, for 5 and 14 minutes. They found ten ways to a wrong or stale answer. Nine are fixed or refused in the form in which they were found, and `submit-file-beside-jar` is open. Nobody has tried to break those fixes. Ten finds in 19 minutes say that more are left.

Most were of one kind: a reading that is allowed, such as a generator's seed, a calendar's time or a library's binding, outlived the call that it was allowed for.

**Size.** Lines of main code. The new checks weigh about as much as the imitation did.

| Module | c6f78b27 | 3a319ba0 |
| --- | --- | --- |
| `program/code` | 36952 | 35660 |
| `program/guard` | 12118 | 12926 |
| `core/values` | 22704 | 23487 |
| `roles/worker` | 18108 | 17567 |
| `app/client` | 5452 | 5155 |
| `app/cli` | 14417 | 14784 |

**Speed.** `SECONDS_EACH=8 bin/bench 10 100` on 32 cores, in turn, every run. Every digest was right. The host's share varied, and each median lies within the other build's range, so neither a gain nor a loss shows.

| Measure | c6f78b27 | 1fb173f9 |
| --- | --- | --- |
| Thousand calls a second, COST 10 | 532, 575, 650 | 590, 542, 565 |
| CPU for a call at COST 10, µs | 49.5, 42.1, 39.6 | 45.7, 47.3, 46.7 |
| Efficiency, COST 100 | 77, 71, 75% | 72, 77, 76% |

**A real cost.** A program with a `@Cache` field is now [loaded for each run](bugs/cache-outlives-run.md). The fault harness is such a program, and each worker loaded it a dozen times or more in its short run. On an idle machine, in turn:

| `bin/faults --seed=1 --faults=freeze-chain,lose-disks` | c6f78b27 | 3a319ba0 |
| --- | --- | --- |
| Slowest short call, s | 4.4, 4.3, 3.7 | 6.7, 6.1, 6.2 |
| Short calls made | 3,112, 3,483, 1,767 | 1,496, 1,602, 1,561 |

That the copies cause this is inferred, not profiled. The limit is 10 s. `FaultsTest` broke it once, with 10.9 s, when we wrongly ran a build and six other clusters beside it. The margin is not restored. The next step is to see what a copy repeats that its bundle could keep, starting with `Identities` and `CodeCheck`.

**What the suite found.** Its first run on the merged work failed 24 classes. Most were programs that still used the outside, and five came of [one mistake of ours](suite-length.md). Its second failed five:

| Class | Cause | Fix |
| --- | --- | --- |
| `LocalFailuresTest`, `NeighbouringRunsTest` | A refusal had been made to replace whatever its call threw. That took in every `KnotworkException`, so a passing fault or a full heap no longer moved the call. | Refusals have a report of their own. |
| `WitnessTest` | [An old race](bugs/second-witness-copies.md) | See there. |
| `KnownCacheBugsTest` | Its bug did not show. With the two calls made to overlap it showed in two runs of four, and with one after the other in all four. | The second call now needs the first's result. Nobody else has checked this change. |
| `FaultsTest` | See above. | None |

`RetentionTest` [passed](bugs/retention-keeps-a-few-records.md) 32 runs of 32 at 88e118c7, eight at a time beside other work.

**Not shown.** The planted bug `second-commit-wins` [went uncaught](tests-under-the-contract.md). The testers' older cases were run only singly, by those who fixed them, so there is no list yet of the controls that the contract refuses.
