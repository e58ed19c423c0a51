# Four forms of a time budget had their fallbacks saved

**Found by** a tester, which was a model. Plain Java gave 2000 four times, and the cluster saved a handful each time.

**Cause.** [The check](12.8-time-budgets.md) saw only a `long` or a `double` that came from the clock in the same method.

| Form | Fix |
| --- | --- |
| A stopwatch's method | `Timers` finds the authors' methods that return a time, to a fixed point, and knows libraries' stopwatches by name. |
| An `int`, `Duration.compareTo`, `isNegative` | A branch on an `int` that came of a time is a comparison too. |
| A deadline that is handed to calls | Each callee tests it once, which shows no direction. So the body that adds to the clock is judged: it has met a passing fault if it compared no time itself, waited for calls, and ended after that moment. |

Any method that was given a time used to be taken to return one. With `int`s watched, `if (logged(began, x) > 28)` would then be a budget. So an `int`, and what `Timers` finds, follows only the JDK's arithmetic.

**Tests.** Five rows of `TimeBudgetsTest` are refused, and three more must not be.

**Cost.** Each sum with a time reads both clocks, which was not timed. A parent that gives a callee a deadline to use up is refused, unless it accepts its first answer.

**Open.** Each has an expected failure in `TimeBudgetsTest`.

- `budget-tested-once`. A single test looks the same as `if (took > limit) warn()`, which is ordinary. A library's comparison, and a time that passes through a field, are not watched.
- `slow-warning-refused`, of which [a little is left](budget-falls-back-to-a-call.md).
