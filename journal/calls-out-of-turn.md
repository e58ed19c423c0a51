# A call knows when it is ahead of its turn

**Problem.** Looking ahead, `map` and `fork` start calls that plain Java has not reached. Searches of bytecode decided which were safe, and each left a hole: a callee's first answer past a throw
([3.3](bugs/3.3-past-a-throw.md)), one before a consumer's write ([the map of a client](bugs/cluster-map-first-answer-reads-early.md)), and a library's write ([early-call-writes-file](bugs/early-call-writes-file.md)).

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
| --- | --- |
| Refuse an ordinary function's writes | The released manual says "A function may write to a file", and the cases of lost calls and of upgrades do. |
| Park the call at its effect until `DueWork` names it | That follows one call for each run, at 100 ms or more for each worker on the way. It names a run's oldest unanswered call, which is wrong just after a throw. A call that it misses would hang. |
| Send early calls in a bundle with another environment | It needs no new field, but loads each program twice, and splits its caches and locks. |
| Fail the effect everywhere, and have the client repeat the top-level call in a serial environment | One new first answer would make a whole night serial, and a detached run would stop. |
| **Mark the task, fail at the effect, and repeat the call in its turn** | Chosen. |

Earlier entries took the last for a change of the protocol, with a shared call that must change its state. That was a wrong guess. The mark is one character before the routine's name, which no hub or coordinator reads.
An attempt never changes: it is ahead if all who waited for it at its start were. A waiter that is in its turn and gets the failure asks again, as it already did for another environment's failure.

## The rule

`TurnRule` ends a call that is ahead with `OutOfTurn`. The header of an outcome has no room for a fifth kind of failure, so this is one fixed outcome that is compared whole.

| Who gets it | What it does |
| --- | --- |
| A caller that is itself ahead | It fails likewise. Retrying at every level would be exponential in the depth. |
| Looking ahead | It already repeated an early call that had failed. |
| A tried `map` | It withdraws the rest, runs 1, 2, 4 and so on items in order, and tries the rest again after each of those strides. So a curve that all items share costs one serial item. |
| A function's ordered `map`, or its `fork` | The body starts over, and runs that lambda with more care. |
| `Cluster.map` and Python's `map` | They repeat the call in its turn, and resend the other stopped ones after the 1st, 2nd, 4th such call and so on. |
| A `fork` of `main` | The run ends with an error, since `main` has gone on. |
| The control leader, if the client has gone | It deals the call again unmarked, since an accepted call must finish. |

This replaced the gate in `Trial` by which a last call waited for all earlier lambdas. `FileUsers` stays: it names the calls whose writes a parent can wait for, and spares looking ahead calls that are sure to fail.

The first landing also held a read of `/proc`, by which the fault harness's first answers learn their worker's name. That would have made its crowd and its deep tree serial. Such files describe the machine, and need no turn.

**Tests.** `OutOfTurnTest`, and the two tests of consumers in `StagedFilesTest`. Older tests proved that calls are parallel by a library that made a file ahead of its turn. That library now makes it through a logger.

**Cost.** Items that each need a new first answer are serial on the first run. That cannot be avoided: the answer may not be saved until the earlier items have returned, and no parent may use an unsaved result.
A stopped call that has used a cache costs its worker that copy of the program. Every attempt looks at its waiters once, and a marked task costs one more short string at each end. None of this was timed.

**What it does not see.** A write by a class initializer, by native code or on a thread that the function started. A first answer that only draws random numbers or reads a stopwatch is not held, since no moment is right for it.

**Without the fixes.** With this rule and the four fixes beside it switched off, 11 of the 13 tests that were added or unmarked failed. The other two guard against the rule's own costs: serial items, and a detached call that never ends.

## What a review found

Another model ran maps in `main`, in functions and from a client, with shared and separate first answers, under locks and `catch` blocks, in child processes, in two runs at once and with a worker killed. None hung, and the sums were right.

- A `Cluster.map` of 200 calls that use a cache loaded its program 348 times. Now a function that has cost a copy in this way is not begun ahead of its turn on that worker for two seconds.
  Keeping it to its turn for good would make a map serial whose items share one first answer. The test is `OutOfTurnTest.stoppedCallsThatUseACacheDoNotEachCostACopyOfTheProgram`.
- [An absent client's calls](bugs/absent-client-loses-order.md) were repeated in a busy loop, and lose their order.
- [Endless lambdas could take every carrier](bugs/lambdas-take-every-carrier.md) in `main`.
