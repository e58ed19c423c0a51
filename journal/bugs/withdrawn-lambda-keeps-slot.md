# A client's withdrawn lambdas kept their slots

**Found by** a developer (a model), who tried a gate in place of the sleep in `ClusterMapTest.aMapThatHasFailedLeavesNoCallsToRun`. The test then hung.

**How it showed.** The first item of a `Cluster.map` threw, and the client caught that. The later items, which plain Java never reaches, did not end. The client's next call waited behind them for good.

**Cause.** A worker that heard of a withdrawal stopped only the tasks that were calls of functions. A lambda makes no request of its own, so it ran on, and those that were queued began too.

**Fix.** `UnwantedWork.dismisses` answers any withdrawn top-level call by its ticket. One that has begun is closed, and one that is queued never starts. Only lent calls still go by their requests.

**Cost.** Such a lambda is stopped after 1.5 s, like any unwanted call. If it has used a cache, its worker loads the program again.

**Test.** That one, which now also has later items that never end. It hung for its five minutes without the fix. No new tester has tried this fix.
