# A retention rule keeps a few records too many

**Found by** `RetentionTest.resultsAndContentExpireWhileARunGoesOnAndLeadersDie`, which failed by it in two runs of the suite.

**How it showed.** After two leaders' deaths and many passes, at most 309 records may stay. In the failures, 310 stayed for two minutes. The counts below were taken 12 s after most records had gone.

**Perhaps still open.** Each cut gives the test's client a new bundle, so the extra records may be old bundles.

| Guess | Try | Result |
| --- | --- | --- |
| The worker's [old copies](open-run-hoards-programs.md) name them. | They are unloaded. | The worker has one copy, and the client two bundles, but eight runs gave 307 to 310. |
| The keys of two caches with weak values hold the names. | Other objects were their keys. | Eight runs gave 307 to 311, but all eight then met the limit in time. It is kept, although so few runs do not prove it. |
| The first count is stale. | It was taken again after 2.5 s. | It was 309 both times, in five runs. |

**Next.** List the keys that stay. A new leader may still count the bundles of jobs that had ended.

**Later runs.** With the keys' change, the test passed in two whole suites, and four instrumented runs all came down to 307. One lead remains: a client younger than ten minutes is never asked to collect garbage, so its old bundles can stay. A forced collection changed nothing in those four runs, but they had no extra records to lose.
