# After Ctrl-C, `main` went on

Found by a tester, which was a model.

**How it showed.** A `main` skips positions that throw, and writes its total at the end. Stopped during a call by SIGINT, SIGTERM or another thread's `System.exit`, plain Java leaves the earlier report alone. Under `run`, `main` woke, skipped every remaining position and wrote "total 0".

**Cause.** `RunCommand` cancelled and closed the session while the program's threads lived. Each waiting or later call then threw into the program, while the JVM stayed up to confirm the cancel.

**Fix.** The run now closes [after the program's hooks](6.8-run-ends-otherwise.md), where plain Java would halt. From then on no thread but the one that closes it comes back from a wait for the cluster (`Blocking.holdOtherThreads`), and a transfer of content that fails is never completed.
The thread group that hid the uncaught exceptions is gone, since there are none.

**Test.** `RunEndingTest.aStoppedProgramRunsItsHooksAndMainDoesNotGoOn`. Without the fix, `main`'s `finally` block left its mark, after SIGTERM and after `System.exit` alike.

**Cost.** None. A thread that makes no call runs on for as long as the cancel takes, which is a round trip unless the cluster is out of reach.
