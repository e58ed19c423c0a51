# 3.6: work that plain Java never reaches was not withdrawn

Found by independent testers, which were models, at ca269c89 (`programs/rejected-input-started`, `helper-run-past-guard`, `tried-with-stale-value`, `calls/unreached-calls-hang`, `unreached-item-fails-map`, `false-cycle`; and G29 of our own journal).

**How it showed.** A loop that validates its input hung, because the calls for rejected rows never ended and took every slot. A later item's crash or cycle failed a map whose first item threw.

**Cause.** Once started, early work looked like any other. Nothing said which call plain Java would be in, and nothing could take a call back from another worker or from the control leader.

**Fix.** Each request now knows whether it is *due*, which is when all before it has returned, or *withdrawn* (`Order`).

- Only a due request is reported as part of a cycle, or fails its siblings. A failure at the depth limit still fails them all if the function calls itself or is over 64 levels down.
  With the second condition alone, `BadProgramTest`'s branching recursion took 143 s, since each of the top levels waited for its first branch to reach the limit too.
- A request is withdrawn when an earlier item throws, when its thread jumps over it, or when a throw is followed by a call that was not foreseen. `Unwanted` and `Withdraw` carry that to thieves and to the control leader.
  Withdrawing everything at each throw was set aside, since a loop that catches every tenth would restart its calls for ever.
- Items after a stopped one still warm the cache, which is what keeps `sum[0] += f(i)` parallel. They are withdrawn when none has ended for a second, or for twice as long as the stopped one took.
- `main` names the call that it waits for, and the control leader names any other run's oldest. `DueWork` follows the due requests from there, across workers, and gives the last a reserve slot if all are stuck.
  A priority on every call would have changed the hot path and the saved form of tasks. This costs nothing until a call has lasted 300 ms.
- Looking ahead no longer runs a numeric helper for real if it has a loop or a recursion.

**Tests.** `RunningAheadTest.workThatIsNeverReachedChangesNothing`: `rejected`, `checked`, `stale`, `helper`, `cycle` and `deep`.

**Cost.** Four new messages, so builds before this refuse to join. A run with a long call sends each worker about one message a second for each worker on its path. A worker may run one call more than it has slots.
Calls whose arguments come from a numeric loop of over a million steps go one at a time.

**Left.** In a function, a lambda that ends in its call runs ahead on its parent's thread, so one that itself never ends for an item after a throwing call still hangs. So does a loop inside the JDK on a stale value.
