# Gates in place of races in the cluster tests

**Problem.** A review listed tests that race their own cluster: the test had to act before a sleep or a deadline ran out.

| Test | The race | Now |
| --- | --- | --- |
| `MonitoringTest` | The run could end before its leader was killed. | Its last call waits for a file. |
| `ForgetContentTest` | The forgetting could end before the young call and the leader's death. | It is frozen from its first line of output until both have happened. It must still begin within about 5 s of the election. |
| `SharedStateTest` | Two naps of 0.7 s had to overlap. | No nap begins until two calls have. |
| `OperationsTest`, `DrainTest` | The drain's 10 s could run out. | Those workers have an hour. |
| `ManyWorkersTest`, `LostWorkerTest` | A few workers could take all the callers. | A caller keeps its slot until every worker has one. Requests are counted only once the callers have left their slots, and then after 2 s of quiet, as before. |
| `DisturbanceTest` | Five seconds of work could end before the cancel. | The work outlasts the cancelled client. The case of a class's initializer has no such gate. |
| `CommandsTest` | The run could end before it was killed, and another test could take a stopped node's port. | The run would take hours, and the ports are leased. |
| `PlainCallsTest`, `ClientTest` | A latch could time out, and a park could end early. | The latch outlasts the test, and the park is a sleep. The notice needs only that a second has passed. |
| `TestCluster.awaitStatus` | A query during an election threw. | It asks again. |

`StressTest` has no gate, since the stress model has no place for one. About two thirds of its run are left when the leader is killed. `FaultsTest` needs no `PortLease`, because `Ports` holds the ports that its own process chooses.

**What failed.**

- In `SharedStateTest`, each call first wrote a file and waited for another, and the test hung. I guessed that only the first one or two calls went alone, but the third did too.
  The gate is now a process that the test ends, and with no file in the function the calls overlap.
- `ForgetContentTest` once freed nothing. The likely cause, which was not confirmed, is that the killed worker's last list of running calls still had one that took the table, and the next worker was dealt it.
  The run now ends before the worker is killed.
