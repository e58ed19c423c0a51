# Three paths on which a call had no end, or a wrong one

**Found by** a reviewer (a model), from reading. None has been seen on a cluster.

| Place | Cause | Fix |
| --- | --- | --- |
| `BusyLocks` | A failed `tryLock` gave up its copy of the program only if the lesson was new. Calls in a second copy could try for ever. | It gives up any copy in which the thread is not alone. `BusyLocksTest` shows it. |
| `Body.execute` | If stamping a result threw a runtime exception, a `finally` handed in the value without its stamp. | The call fails. |
| `RunEndpoint.answer` | A throw after a call had left its job left the caller waiting. | The call fails. |

The last two have no test, since we found no input that makes either throw.

Six test classes that count executions, and `ForgetContentTest`, now have cores of their own. On shared ones, a worker that was starved for four seconds could have added an execution.
