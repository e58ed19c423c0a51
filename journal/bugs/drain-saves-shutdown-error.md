# A draining worker saved "Shutdown in progress"

Found by an independent tester, which was a model. Its script was lost, so `DrainTest` was written to reproduce it, and did.

**How it showed.** A function that called `ImageIO.write` while its worker drained threw `IllegalStateException: Shutdown in progress`. That is an ordinary exception, so it was saved.

**Cause.** The worker drained inside a shutdown hook. By then the JDK refuses new hooks, and its own hooks are closing things such as log handlers.

**Fix.** `StopSignals` handles TERM, INT and HUP itself. The worker drains and closes its links, and only then exits, with the same status as before. This also removed a guess: the hook used to look at the names of threads to learn whether a signal had begun the shutdown.

**Test.** `DrainTest`.

**Cost.** None. It uses `sun.misc.Signal`, since the JDK has no other way to handle a signal.

**Limit.** If a library ends the JVM by a route that is not intercepted, other calls go on for the moment that the hook needs to close the worker's links.
