# A Java client that failed in its own code was shown as finished

**Found by** our own journal, as what was left of [8.1](8.1-run-state-guessed.md).

**How it showed.** An exception left `try (Cluster cluster = ...)` between two calls. The program ended with status 1, and `attach` with 0.

**Cause.** Java does not tell `close` why it is called.

**Fix.** A compiler gives the exceptional way out of a `try` or a `finally` its own call of `close`. `Unwinding` reads the caller's class file, and says that the run has failed if only a handler leads to that call
and the method cannot return after it. It looks through the `close` methods of wrappers.

**What we turned down.** Holding the goodbye until the JVM ends would leave a server's runs open for days. A handler for uncaught exceptions would replace the program's own, and comes after the run has ended.

**Tests.** In `RunStatesTest`, one row of `aJavaClientSaysHowItsRunEnded`, and `aJavaClientHasFailedIfAnExceptionClosesItsCluster`, whose first two rows were finished without the fix.

**Cost.** `close` walks the stack and parses a class file.

**Limits.** A run ends when its `Cluster` is closed, so a failure after that is no part of it. Nor is one seen if a framework does the closing, or an agent has rewritten the closing method. [A shutdown hook](hook-closes-failed-run.md) came later.
