# A worker's child inherited its JMX port

Found by a tester, which was a model.

**How it showed.** `KNOTWORK_JAVA_OPTS` gave a worker a fixed JMX port. After a crash, calls that had to run in isolation failed.

**Cause.** Such calls run in a child process. `Jvm.command` gave the child those flags too, so it could not bind the port and exited.

**Fix.** A child gets no flags for management and no agents, since debuggers and metrics exporters listen on ports too. They are also taken out of the variables from which a JVM reads flags by itself, such as `JAVA_TOOL_OPTIONS`.

**Test.** `WorkerCacheTest.aChildProcessTakesNoneOfItsWorkersPorts`. Without the fix, the worker's log said "Cannot start a child process".

**Cost.** An agent does not see the calls that run in a child.
