# Second opinions on 0.3.0

All testers and reviewers were models. None judged code that it had written.

## The redesigns

Three new testers had 10 to 20 minutes each, and the authors read each other's work.

| Find | By | State |
| --- | --- | --- |
| `contain` kept a failure for a function that had caught an overflow. | Reading, and a tester | Refused now. So is [a function's own full heap](containing-failures.md#a-full-heap-that-is-caught). |
| `contain` ran a getter that could be overridden outside its limit. | Reading | Fixed |
| An inner `contain` with no limit lifted the outer one's, and the run hung. | A tester | Fixed |
| A stream that was passed as an `AutoCloseable` escaped the proof of reading, so `==` saw one copy for two. | A tester | Fixed |
| [A property in the defaults](bugs/properties-in-defaults.md) went unseen. That was older. | A tester | Fixed |
| A node that had missed a `move` never found the leader. | Its author | Fixed |
| `up` refused a restore into a new folder, although `restore` printed that command. | A tester | Fixed |
| A long loop of first answers in `main` spent seconds looking ahead at each call. That was older. | A trial of backups | Much shorter, but still slow |
| `diff --runs` failed on a `Ref` to Strata's types. | A tester | Fixed |
| A frozen coordinator delays the backup of an order by up to 18 s. | A tester | In the manual |
| A new file beside a launched `.java` source runs again the calls that use libraries. | A tester | [Open](the-last-wrong-answers.md#needless-reruns-beside-a-source), with a README line |

These held: about 145 cases of shared and remembered values, 48 of `contain` and `atOnce`, ten restores with 9,000 answers compared, of which four were of backups taken under kills and pauses, and five moves with two stripes.
From the manual alone, a tester found a planted slow trade, a changed quote and a bad trade. Nobody tried shared values under faults, S3 under faults, or the chart and the pool from the manual alone.

Reading found no fault in the proof that a tester then broke in seven minutes. It did find two in `contain`.

## The tests that lost lines since f31b5cb3

| Tests | Verdict of a second reader |
| --- | --- |
| The scenario tests of hubs and workers, those of certificates, monitoring, the page, submitting, clocks, copies, native calls, the wire, the control log, released folders, forgetting, full disks and the store's models, and the harness's re-reading | As strict, or what they lost is asserted elsewhere |
| `ShardGatesTest` | Its bound had gone from 96 to 104 MB. It is back, and the product meets it. |
| The plant `second-commit-wins` | **Weaker:** a unit test catches it, and the harness no longer does. |
| The simulator's `Dealings` | It no longer expects answers for a run that the hub has told the worker is closed. Both really drop those calls, so it was wrong to expect them. |
| `BadProgramTest`'s case of six kills, `ContainTest`'s two phases and `IntakeTest` | As strict |
| The simulator's `Flood` and its scripted parts, and `HurryTest` | **Not checked** |

A test of a deadlock through a permit hung with `fork`, for a cause that was not found, and was written again with `map`. [No form of it has hung since](doors-at-once.md).

`HungryCallsTest` now allows up to five runs to learn a need, where it allowed one, since calls on a busy machine may not overlap. That looked looser, and [a second reader found it as strict](calls-that-need-memory.md#a-second-reader-on-hungrycallstest).

`FrozenLevelsTest` read private constants by `setAccessible`. The tests' classes are also the program of each test that opens a `Cluster`, so those were rightly refused, and only the whole suite showed it. It now reads class files.

## The fault run

`bin/faults --seed 669411431` ran once, with every fault, on 24 cores of its own. The code was that of 717c8fc1, less the fixes to `restore` and `diff --runs`. The load has gained `contain` and `atOnce`, and is otherwise the one that [had failed](a-first-answer-refused.md).

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | 729,302 values, and 229 explicit errors beside the planned ones |
| P2 | Held | 177,248 results, each read again twice at the end |
| P3 | Held | 46,014 calls had concurrent callers |
| P4 | Held | The longest reassignment took 5.2 s, and the slowest short call 9.7 s. |
| P5 | Held | 101,178 refusals, with a p99 of 83 ms |
| S4 | Held | 61,024 callers were attached |

The harness does not check the limit of `atOnce`, and takes no backups. Its variants `--users`, `--drives` and `load --scale` were not run, nor were the plants.
