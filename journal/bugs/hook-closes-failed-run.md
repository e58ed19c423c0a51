# A run that a shutdown hook closed after an exception was shown as finished

**Found by** our own journal, as what was left of [a failed client's state](failed-client-shown-finished.md).

**Cause.** Java does not tell a hook why the JVM ends.

**Fix.** A `Cluster` that is made on the thread `main` puts `MainFailure` before that thread's handler of uncaught exceptions. We had turned such a handler down because it would replace the program's. This one passes the exception on, to the thread's earlier handler or else its group, which finds the default one.

**Test.** `RunStatesTest.aJavaClientHasFailedIfAHookClosesItsClusterAfterAnException`, which was an expected failure.

**Limits.** It misses a `main` that sets its own thread's handler after connecting, or that connects only on another thread.
