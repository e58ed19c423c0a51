# A worker's child inherits its JMX port

Found by a tester, which was a model. **It is open.**

**How it shows.** `KNOTWORK_JAVA_OPTS` gives a worker a fixed JMX port. After a call has crashed that worker, sound calls of the same function fail.

**Cause.** Such calls run in a child process. `Jvm.command` gives the child those flags too, so it cannot bind the port and exits, and the call is blamed.

**Test.** `KnownWorkerBugsTest.aWorkerWithAJmxPortRunsCallsInAChildProcess`, which is expected to fail.
