# A submitted run was dropped, hung or ran twice

**Found by** tester models, in eight cases (14.5). An earlier fix of the first two had been lost with its code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A stripe was down at the first call, and the run failed for good. | `main` gave up after 12 s, as a person's client does. | A session with a pass gives nothing up, and connects to its own cluster without limit. |
| A `main` that exited with 3 in an outage ran again. | Only a goodbye to the cluster told an exit from a crash. | `main` leaves a file that names its status (`MainSigns`), and the worker sends `main-exited`. A field in `Exit` would have changed the control log. |
| It hung, or never started, once coordinators had died or moved. | Its connections used the worker's first addresses. | They use those that the worker knows now. |
| A worker with a full disk failed runs for good. | Each failed start was a loss, and that worker always had room. | A failure before the start costs nothing, and rests the worker. A run that failed on a live worker waits for another. |
| A JVM that froze at its start hung the run. | Nobody timed it before it had opened its run. | The watcher times `main`'s pulse, and the worker the watcher's. The first try lacked the second, and the case froze the watcher. |
| `TMOUT` killed `main`. | `read` in a shell script | The script is gone. |

**Tests.** `SubmitScenarioTest.aFailureThatTheProgramChoseIsFinalWithoutItsGoodbye` and `anUnfitWorkerRestsAndCostsTheRunNothing`. The outage, the addresses and the frozen JVM were checked only by the testers' cases.

**Cost.** A run for which every worker is unfit waits until one is mended. Its note says why.
