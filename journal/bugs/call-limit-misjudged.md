# Three misjudgements of the call limit

**Found by** a tester, which was a model, on a real cluster. **All three are open.**

| How it showed | Cause |
| --- | --- |
| Two runs with one limit share an endless call. Once the first is cancelled, the second never gets its error. | `LongCalls` skips closed attempts, although `isUnwanted` spares this one. |
| A call of 4 s fails a limit of 6 s. | The check of enum order, the check of a repeat and a `map`'s retried lambdas all count. |
| A worker limps for 5 s. Its first copy then fails the run by the limit, while the second still runs. | A recovered worker's failure is taken at once. |

Fixes and tests were written, but had not finished their runs, and are not in this history. No test here shows these bugs.
