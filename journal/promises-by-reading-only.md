# The promises of 0.3.0, by reading only

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

This entry is model-written, by a checker that wrote none of the product. It concerns commit 74f8c092.
**Nothing was run for it**, because the whole suite needed the machine. So it is not the check under faults that should follow a release's last fixes.

| Not run | Why it is wanted |
| --- | --- |
| `bin/faults --seed 669411431` | It gives P1 to P5, G1, C1, U1 to U4, M1 and M2. That seed [broke P4 before](bugs/starved-control-leader-stays.md). |
| `verify/faults/partitions --users NEW_DIR minority-site` | [U4 broke there](bugs/weight-listed-before-saved.md) before its fix. |
| `bin/knotwork stress` in a fresh clone | It is a new user's first run. |

## U1 is weaker than its promise

The promise is that a share holds within 5 points. Three busy users have weights of 3, 1 and 1, and so are due 60%, 20% and 20%.
U1 measures only the first two, and allows 6.25 points of their joint time. That is 5 points of the cluster if they have exactly four fifths of it, which U1 assumes and never checks.

| The three users get | The first has, of the pair's time | U1 | The promise |
| --- | --- | --- | --- |
| 55%, 25% and 20% | 68.75% | Just holds | Just holds |
| 45%, 15% and 40% | 75% | Holds | Is missed by 20 points |
| 69%, 31% and nothing, because the third has no work | 69% | Holds | Is missed by 6 points |

These are made-up figures, and no evidence against the product. But [the run that was 5.7 off](promises-of-ranges-users-and-submit.md#the-design) kept the promise only if the pair had under 88% of the cluster.
A check as strict as the promise would record the third user's time too, and allow each user 5 points of the sum. Going back to 5 points of the pair would not catch the second row.

## Promises with no record under faults

[The earlier list](promises-of-ranges-users-and-submit.md) has a verdict for each of the five guarantees, and admits most gaps. These are in neither of its tables. I did not look for each one's own tests.

| Page | Promises |
| --- | --- |
| Guarantees | Lost work holds up its user's other runs for at most 2 seconds. The load of several users gets neither P4 nor P5, and G1 has no limit of time, so nothing there holds a long range to the 10 seconds. |
| Sharing | A share does not depend on a user's number of runs, and those runs share equally. U1's two users have one run each. A long call is paid back, whereas U1 leaves out calls of a second or more. |
| Submitting | `main` has the submitter's zone, locales and charsets. `fetch` follows no link, and only the owner or an operator may use it. A full disk starts another attempt. The limits of size and number hold. |
| Sick nodes | At most a fifth of a role is set aside, a long call is never evidence, and a failing worker is barred. |

M1 also covers less than "as durably as results". `bin/faults users` wipes one coordinator, and P2 promises two.

## `known-G6-cache-seen` contradicts a rule

Its failure is no wrong answer. `load` is refused with an explicit error, the program catches that, and the next probe expects the refused write to be in the cache. A refused write must not stay, which is also why G8 is ignored.
Plain Java would print `false` too, had `load` thrown before its write.

| G6's probe | In the suite | Verdict |
| --- | --- | --- |
| `containsKey` and `toString` in a function | `whetherACacheHasAKey`, `cachePrinted` and `cacheCopied` in `BarrierTest` | They are as strict, since they demand a refusal, though not on a cluster. |
| A look in `main` after a load | `SharedCachesTest.mainMayLookIntoACacheOnlyUntilItsCallsHaveUsedIt` | It is stricter, since the load must succeed and the look must be refused. It asks for the size and an entry, but not `containsKey`. |
| An unknown library's cache | `BarrierTest.nothingIsTrustedForItsNameOrShape` | It demands that such writes are refused. |

If a program lists that field as a cache, `main` would get `false` with no error. The program has then broken its own promise that the field changes no answer, which P1 excepts.
I did not find the rewritten cases that [the entry on 4.3](bugs/4.3-trusted-cache.md) mentions, so they still lack their second check.

## `jdk-updated-in-place` is out of date

Its workers start on 25.0.1 and its client on the machine's own JDK. Since [9.1](bugs/9.1-jdk-update-differs.md), such a run is refused, which would explain "no answer before the update".
A replacement is as strict if both runs get `JAVA_HOME` of an untouched copy of the old JDK, while the workers' copy is still replaced and all 39 sound calls must still be answered.
[The fix's author](bugs/9.2-to-9.5-ordinary-machines.md) reports that the case passes with the old JDK on the client. I have not confirmed that.

## Replaced tests

| Change | Verdict |
| --- | --- |
| 6f69d1e2, in `test_arrays.py` | It is as strict. Eight forms keep their assertion. The ninth, a returned `Ref`, must now make the very call that Java makes, which is the better reference. The manual's "a matrix makes the same call" in every form is not true for a parameter of type `Object`. |
| c628272a, which replaced the expected failure `late-zone-property` | The new test is sound for its one program, since an explicit error is allowed. But the line of known issues went too, and [the bug seems to remain in other forms](bugs/zone-property-still-silent.md). |
| 187e12f7 | It is sound. A program that has caught the error was told. |

## What was run instead

The product's authors add this. At 2fc5a1b1, on seven cores, `bin/faults --seed 669411431 --faults starve-leader --seconds 60` kept all five promises, and its slowest short call took 8.2 s. On four cores it had taken 11.2 s, which breaks P4.
At 74f8c092 the same harness's ten verdicts held [through four losses of power](power-loss-with-ranges-and-users.md#again-on-the-last-code). Neither replaces the whole run.
