# A hung log stopped the whole cluster

**Found by** a tester, which was a model. It froze the disk of the control leader's log, and then killed a hub. None of 100 saved answers came in 45 s, in two runs of two.

**Cause.** The control loop wrote "Lost hub" itself, and blocked. Raft's threads went on sending heartbeats, so there was no election.

**Fix.** Coordinators and hubs write their logs on another thread (`LogWriter`). A caller waits up to 250 ms for its line, and not at all while an earlier line is late.

Logback's `AsyncAppender` was the first idea. But several places log an error and then halt, and would have lost the line that matters most. Workers still write directly: a call's thread would otherwise park while it holds a lock that the scheduler needs.

**Test.** `LoggingTest.aServerGoesOnWhileItsLogHangsAndLosesNoLine`. The tester's case now gets all 100 answers.

**Cost.** A hand-over between threads for each line. Lines beyond 10,000 are dropped while the log hangs.

**Open.** A leader whose loop stops for any other reason still keeps its lead.
