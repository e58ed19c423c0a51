# A retention rule keeps a few records too many

**Found by** `RetentionTest.resultsAndContentExpireWhileARunGoesOnAndLeadersDie`, which failed by chance with 310 and with 312 records, where 309 may stay.

**How it was traced.** Three earlier tries counted records and guessed. This time each process printed the names that it reported to a census, with the code that had noted each, and a heap dump gave the path to whatever should have gone.
The floor is 305 records, and one for each bundle that is held: 307, since the client keeps its first and its latest. One of the test's tables is 5 records more.

**Two causes.**

| Holder | Evidence | Why by chance |
| --- | --- | --- |
| A worker's `DueWork.tips` kept the last frame that had been named as due, and so the `Ref` in its arguments. Only a run with work looks at that list, so an open run with none kept it for good. | A new test whose last call takes ten `Ref`s kept 337 records for 297, in three runs of three. The dump showed `Attempt.arguments` under `DueWork.tips`, and no other holder. | A call is named only if it lasts, as one does whose leader has just died. A table's 5 records make exactly 312. |
| A client younger than ten minutes was never asked to collect garbage, so old bundles that had been promoted stayed. | With `-XX:MaxTenuringThreshold=1`, one run of three kept a third bundle and 308 records until `System.gc()`, and then 307. | It takes collections at the wrong moments. Three such bundles make 310. |

Neither of the suite's own failures was caught with the instruments on, so that these caused them is inferred from the counts.

**Fix.** A run with nothing left on a worker forgets the frames that were due, as it [already did](idle-run-keeps-content.md) its waiting requests. The scheduler's other lists of frames were read for the same fault, and each cleans itself.
A client that awaits no call collects garbage for a census at any age, in at most a fiftieth of its time. A young one with calls under way is still spared.

**Tests.** `IdleRunTest.anOpenRunWithNothingToDoKeepsNoFrameThatWasDue` and `CensusResponderTest` each failed without their fix. `RetentionTest.theContentOfAnOpenRunsLastCall...` failed without the worker's, and passed without the client's.

**Wrong guesses.**

| Guess | Try | Result |
| --- | --- | --- |
| The worker's [old copies](open-run-hoards-programs.md) name them. | They are unloaded. | Eight runs gave 307 to 310. |
| The keys of two caches with weak values hold the names. | Other objects were their keys. | Eight runs gave 307 to 311. It was kept. |
| The first count is stale. | It was taken again after 2.5 s. | It was 309 both times, in five runs. |
| The client's garbage is the whole cause. | The client's fix alone, with the new test | It still kept 337, which led to the worker. The old test's own nine instrumented runs never showed that holder. |

A count of 380 or more between two of 307 is no leak: a pass copies what stays before it cuts the old copy.

**Not chosen.** To drop the ten minutes and keep the share of 1 in 500 would put the next collection minutes after a slow one. To call `System.gc()` in the test would have hidden both.
