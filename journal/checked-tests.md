# A second opinion on changed tests

A test that is itself wrong may be replaced only by one as strict, and somebody who did not write it must check that. These are the verdicts of an independent checker, which was a model, and which only read the changes.
Since then, [the short fault run](bugs/short-fault-run-starved.md) has gone back beside the other tests, and its slowdown has been traced and mostly undone. Seeds 24 and 50 of `restarts` [are fixed](bugs/7.1-lost-work-waits.md).
The strict form of `amid-long-calls` is back as `running-first`, which is expected to fail, and `UnevenCoordinatorsTest` has its upper bound. The other remarks have not been acted on.
A later change lets `PageTest` wait for a row that is not there yet (4dd59f3a). A model that did not write it read it, and found the same assertions and limits.
Another found the mended Python test (14f36985) as strict, with the same load.

| Change | As strict? | Why |
| --- | --- | --- |
| The fault harness runs by itself (368c9989) | No | Its limits, load and seed are the same, but the competing load that made it fail was removed, and the slower first call, which is a regression of the product, was not fixed. It no longer catches a slowdown that breaks P4 only on busy cores, so this goes against the rule that the system must be fixed. |
| `Abreast.java` and `ItemTurnsTest`'s `MEET` (56fd28f3) | Yes, for what is still promised | The shapes, waits and assertions are the same, and a serial run still fails. They no longer require a plain loop to be parallel if its function handles files, which was given up on purpose, and they now rely on the open bug that a library can write a file early. |
| Other tests that call `mark` in a function | Yes, as far as they were read | None was found that needs looking ahead to start such a call: they use a `map`, threads, single calls or calls that depend on each other. The fault harness's parents use `map` too. This was a search and a partial reading, and not a proof. |
| `RunningAheadTest`'s `early-read`, which was not edited | No | Its `read` uses `Files`, so the new rule holds it back too, and its plain calls would pass without the rule for first answers. `LookaheadTest.noCallThatCanReadAFileIsStartedEarly` still catches that, though not on a cluster. |
| T3, the race for a hot key | Stricter than at d3a3e587, but not as strict as the original | It still catches a hub that does not merge requests. It allows up to 24 more requests without checking that any loan happened, so needless repeats pass, and it runs only under `--full`. |
| T4, the lopsided tree | Yes under `--full`, but not in the default run | Nothing was loosened, and the simulator has three more seeds at the same 15%. It is no equal substitute, since its scripted workers cannot show an imbalance that comes from real threads or processes. |
| T7, `BadProgramTest`'s kills | Yes | A sixth kill strikes a child for the second time. The new check that the call is in a child and the exact count of runners make it stricter. |
| T8, `StoringTest`'s waits | Yes under `--full`, but only partly in the default run | The exact counts and the check for an exception are stricter in both. The default run still passes a delay of between 10 seconds and 2 minutes, which the original caught. |
| T9, `RunFilterTest` | Stricter than at d3a3e587, but not on size against the original | The million keys are back, and the size is exact. That size is 2 bytes a key where the original required under 1.7, which is a fair bound for the new format but a larger one. |
| T10, `BundleTest` | Yes, for reuse of results | It requires the same identity on a worker, has a negative control, and bounds the upload absolutely again. It no longer requires one bundle key for a reordered jar, which was wrong to ask, and it leaves the encoded environment unbounded. |
| T11, `HogTest`'s `parents` | Yes | The slow callee makes parents pile up, the count is still exact, and the written sum of 79,800 is right. The journal reports that it now fails without admission, though by only one execution. |
| T12, the plant `reply-before-sync` | Yes for the plant, but not for the harness | The simulator catches it on every seed, where real processes did so by chance. By default `try` no longer shows that the real harness can see an early reply, and it now counts any violation of P1 to P3 as a catch for every simulated plant. |
| `PostponedTest` | Partly | The holder's case is stricter, with a chain of ten, and forcing any call after a delay was a rule that was rightly dropped. But a timer remains for threads that wait on a future or a permit (`Postponed.heldUp`), and no new case in this class checks that it fires. |
| `RunScenarioTest.aNewLeaderFinishesTheJobsOfAClientThatIsGone` | Yes | It still requires an exact state and three calls of three finished. The old state was wrong, since the manual already called a run abandoned if its client left early. |
| `UnevenCoordinatorsTest`'s "at least two" calls | No, compared with exactly two | The test is new, so no committed check was lost, but it cannot catch calls that are counted twice after a change of leader. Its own comment justifies only two or three, so it should have that upper bound. |
| The scenario `restarts` | No, but the loosening is justified | It no longer bounds a call's total wait over several losses, which the manual does not promise, and a call that runs elsewhere has fairly begun. However, seeds 24 and 50 still fail: the default run plays only seeds 1 to 8, `--full` plays 1 to 40 and so will fail, and no test in the simulator marks the failure as expected. |
| The scenario `amid-long-calls` | No | After 23 of 40 seeds failed, both its check and its choice of victim were eased, which goes against the rule. It no longer catches a running call that waits behind one that was only queued, although the manual says that running calls go first of all, and it never loses the parent's worker. It also accepts any call that the victim ever held, even one that it had given back. The strict form should stay as an expected failure. |
