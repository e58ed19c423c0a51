# A worker's child inherits its JMX port

Found by a tester, which was a model. **It is open.**

**How it shows.** `KNOTWORK_JAVA_OPTS` gives a worker a fixed JMX port. After a crash, calls that must run in isolation fail. The test shows only that the child cannot start: a sound call that it made after the crash still got its answer.

**Cause.** Such calls run in a child process. `Jvm.command` gives the child those flags too, so it cannot bind the port and exits.

**Test.** `KnownWorkerBugsTest.aWorkerWithAJmxPortCanStartAChildProcess`, which is expected to fail.
