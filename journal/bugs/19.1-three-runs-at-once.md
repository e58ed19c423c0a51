# 19.1 Three runs at once brought the cluster down

**Found by** a tester, which was a model, on separate machines at 6d27e7b0. This is the workers' part, and [the servers'](19.1-stale-queues.md) has its own entry.

**How it showed.** Workers held a million calls each. After one was lost, the others fell silent and were declared lost in turn, and sound calls were sent to child processes.

**Causes.** Nothing bounded the work under way by what the cluster could finish. And each message about lost work expanded all of a run's rows and read every call, after which no call could be a row for ten seconds. So a loss made every worker slower just when it had most to do.

**Fix.** A worker has [one budget](../one-budget.md) for all its runs. The search for named calls takes a slice every 5 ms, one search serves all the names before it, and only a named row is expanded.
The looks for stalled waits, for vain ones and for other users' calls read a sample of 8,192 calls, and of the callers of each. A run that ends with nothing left reads no calls.

**Cost.** With 200,000 calls, a named one that was already granted is moved up within about a second, and no longer at once. `CounterAudit` waits while a worker has over 65,536 calls, and so does the unloading of an outdated program.

**Tests.** `RerunsTest`, `WorkerBudgetTest` and `BoundedTurnsTest`.

## A lost call was announced at its old place

**Found by** `RecoveryTimeTest`, whose seed 53 took another course after the change above.

**How it showed.** A call was computing on a worker that had named it as 14 s away. When that worker was lost, the call waited over 10 s.

**Cause.** By reading: a call that is moved up is listed twice in `NextCalls`, and its old place overwrote the new one.

**Fix.** Its first place counts. That seed then took 8.3 s, and the test's other eleven under 5.

**Test.** `BoundedTurnsTest.aCallThatIsMovedUpIsAnnouncedAtItsNewPlace`.
