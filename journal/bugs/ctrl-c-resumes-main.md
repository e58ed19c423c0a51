# After Ctrl-C, `main` goes on

Found by a tester, which was a model. **It is open.**

**How it shows.** A `main` skips positions that throw, and writes its total at the end. Stopped during a call by SIGINT, SIGTERM or another thread's `System.exit`, plain Java leaves the earlier report alone. Under `run`, `main` wakes, skips every remaining position and writes "total 0".

**Cause.** `RunCommand` cancels and closes the session while the program's threads live. Each waiting or later call then throws into the program, while the JVM stays up to confirm the cancel.

**A fix, untried.** Once the run is ending, park the program's threads in their calls, but for shutdown hooks.

**Test.** `KnownClientBugsTest.mainDoesNotGoOnAfterItsRunIsStopped`, which is expected to fail.
