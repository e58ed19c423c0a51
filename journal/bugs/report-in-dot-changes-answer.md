# A report in the working folder gives a random call a second answer

**Found by** a tester, which was a model.

**How it showed.** A client has `.` on its class path. It calls a random function that reads a resource, writes `report.csv`, which no code looks for, and repeats the call. It gets another value, and a third at its next start, when a saved first answer is also refused as "from another build". At 1825d213 the repeat on one connection was right, and the next start already differed.

**Cause.** From reading only: the names of unsent and added files (`Unsent`) count as a whole in the identity of each function that covers resources, though they matter only to a call that asks for one. Since 07346cb7 that also happens within a connection.

**Open.** No fix has been tried.
