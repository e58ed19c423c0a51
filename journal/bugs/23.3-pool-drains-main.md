# A pool drains the worker of a submitted `main`

**Found by** two testers (models) at 6d27e7b0.

**How it showed.** A submitted `main` ended its calls, and wrote its report for a minute. The pool shrank, kept an idle worker and drained that one. The next attempt made the pool grow, and it happened again.

**Cause.** `Demand` ranked workers by their calls, and a `main` is none.

**Fix.** `Status.Worker.mains` counts them. Such a worker is needed, as one in a long call is, and is the last to be spared. The scaler could have asked for the list of submitted runs instead, with no new field, but that has up to 20,000 rows.

**Cost.** `main`s are spread over the workers, so a pool keeps up to one worker for each.

**Tests.** `DemandTest.workersWithASubmittedMainAreKeptThoughTheyAreInNoCall`, and `SubmitScenarioTest` for the count.
