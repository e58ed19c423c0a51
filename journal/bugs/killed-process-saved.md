# A first answer kept the outcome of a process that the kernel had killed

**Found by** a tester, which was a model, by reading. The test shows it with a process that is sent the same signal.

**How it showed.** A first answer's process was killed halfway through its output. The body returned that half, or threw for the status, and every later run got the same.

**Cause.** `Processes` took a signal for a passing fault only if it was HUP or INT, or if the worker was stopping too. A status of 137 could also come of the body's own `destroyForcibly`, and it could not tell the two apart.

**Fix.** The patched JDK reports each signal that a body sends. A process that ends by KILL or TERM, and that was not alive at such a report, is a passing fault. The body runs again, and after three such runs the call fails and nothing is saved.
A process that had ended before the report is not excused, since many bodies destroy theirs in a `finally`. Java hears of an end only after the output has closed, so the worker first waits for a process that the kernel is already taking apart. Our first version also waited inside `destroy`, which holds the lock that the news needs, and the test caught that. This also replaces a pause of 250 ms, in which a worker waited to see whether a TERM was meant for it too.

The cgroup's count of kills was the other way. It would miss an operator's `kill`, and blame every body on the machine for one neighbour.

**Cost.** A process that exits with 137 or 143 of its own accord, or that the body ends by running `kill`, now fails the call. Use `destroy`.

**Limit.** Knotwork sees only the statuses of the processes that the body starts. If a script loses a child and exits with 0, that is the script's answer, as it is in plain Java.

**Test.** `DoorProcessesTest.aBodyRunsAgainIfItsProcessIsKilledUnlessItDidThatItself`.
