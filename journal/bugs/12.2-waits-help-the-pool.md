# A waiting call ran its pool's other tasks

**Found by** a tester, which was a model.

**How it showed.** A ledger with only `synchronized` methods lost updates when a stage of a `CompletableFuture` made a call under its lock. A `ForkJoinPool(1)` ran six tasks at once. Stages that followed one future hung.

**Cause.** The product waited with `CompletableFuture.join` and `get`. On a pool's thread those run the pool's queued stages, inside the caller's locks, and then block by `managedBlock`, which adds a thread. So does an untimed `Condition.await`. A nested stage's call could wait for a lease that only the frame below it would complete.

**Fix.** `values/Parking` only parks, and replaces those waits in clients and on workers. `ArchitectureTest.aProgramsThreadWaitsOnlyByParking` bans the others.
The common pool still gets a spare thread while a call's answer is awaited, as under `run` before, or a parallel stream of `Cluster.call` would be held to the client's cores. A program's own pool never does.

**Test.** `CallsFromPoolsTest`.

**Cost.** Calls from a `Cluster` client's own `ForkJoinPool` are now as many at once as it has threads.
