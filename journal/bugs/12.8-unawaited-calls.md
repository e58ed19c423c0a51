# A call that nobody waited for hid a failure, or saw a later file

**Found by** a tester, which was a model (bug 12.8).

**How it showed.** A fork's call met an I/O error on its worker, nobody joined it, and `main` printed 100 for 105. A client made a file after a `submit`, and the call said that it was there.

**Cause.** The failure was kept for a `join`. The submitted call's questions were checked, and corrected, only when its future completed.

**Fix.** A run that would end well fails if it leaves such a fork. Throwing from `fork` would break a program that catches a real I/O error at `join`.
A submitted call is refused if it would be corrected for a file that was made after the `submit`.

**Tests.** `UnawaitedCallsTest`, seen to fail without the fix.

**Limits.** `main` has printed its 100 by the time that the run fails, so the tester's case still counts it as wrong. A file that is removed after the `submit` leaves no time to judge by. That call gives what a late start would have given.

**Still open.** Neither was tried in code.

- Appends come out of order, which `KnownTurnBugsTest` shows. Making them wait is one line of `TurnRule`. But most tests and the fault harness let parallel calls meet by appending, and would first need another way.
- A loop with a time budget is saved with fewer steps. At run time it looks like a loop that logs its progress, so a refusal would fail sound programs.
