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
- Looking ahead stops a numeric helper that [runs for a second](helper-makes-forks-serial.md).

**Tests.** `RunningAheadTest.workThatIsNeverReachedChangesNothing`: `rejected`, `checked`, `stale`, `helper`, `cycle` and `deep`.

**Cost.** Four new messages, so builds before this refuse to join. A run with a long call sends each worker about one message a second for each worker on its path. A worker may run one call more than it has slots.

## An endless item on its parent's thread

In a function, a lambda that ends in its call runs ahead on its parent's thread, and hung the map if it never ended for an item after a throwing call. There were two causes. A turn hands over its calls only between items, so the call that would throw was never even sent.
And nothing could stop an item that was not on trial.

**Fix.** `UnwantedCalls` already looks at every strand ten times a second. If it finds one in the same item twice, it hands over the turn's calls, and if that item has been withdrawn, it stops it at its next loop or wait.
The first plan was to start the body over. That is needless: the earlier exception comes first anyway, and `MapRun` already starts over if the later items could have changed anything.
The lambda runs ahead only on trial from then on, since a stop can cost a program with caches its copy, and would do so again in each new one.

**Test.** `ItemTurnsTest.anEndlessItemAfterOneThatThrowsIsNeverReached`. A loop, a loop with a cache, a sleep and a semaphore were all still running after 30 seconds.

**Cost.** An uncontended lock for each call that an item ends with.

**Left.** A loop inside the JDK, or in a method of over 7,000 bytes, has no check. And in a function that calls itself, or over 64 calls deep, a later item's endless recursion still fails the map with the depth error (`KnownProgramBugsTest.anEndlessRecursionAfterAnItemThatThrowsIsNeverReached`).
To wait for the earlier items there, the scheduler would have to run only what is due all the way from the root once a run has met the limit, or else a branching recursion never ends.
