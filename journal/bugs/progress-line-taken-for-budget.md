# A line of progress is taken for a time budget

**Found by** a tester, which was a model. Three loops that ran before [the wider check](budget-forms-missed.md) are refused.

| Form | Cause |
| --- | --- |
| `done = converged(x, began)`, where that only warns of the time | `Timers` takes any `boolean` method that tests the time to return that test. |
| A printed time left | `Deadlines` takes any sum that lies ahead of the clock for a deadline. |
| A printed rate, with a guard against dividing by zero | That guard is not among the `Warnings`. |

**Open.** There was no time to try a fix. We kept the wider check, since it ends saved wrong answers and these are explicit errors. `CheckingRunsTest` has the first form as an expected failure.

**Closed by a rule.** A reading that decides a branch is now [refused](../clocks-and-chance.md) at once and with its line, whatever the branch does. A rate or a time left that is only printed is allowed.
