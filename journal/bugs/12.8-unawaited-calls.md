# A call that nobody waited for hid a failure, or saw a later file

**Found by** a tester, which was a model (bug 12.8).

**How it showed.** A fork's call met an I/O error on its worker, nobody joined it, and `main` printed 100 for 105. A client made a file after a `submit`, and the call said that it was there.

**Cause.** The failure was kept for a `join`. The submitted call's questions were checked, and corrected, only when its future completed.

**Fix.** A run that would end well fails if it leaves such a fork. Throwing from `fork` would break a program that catches a real I/O error at `join`.
A submitted call is refused if it would be corrected for a file that was made after the `submit`.

**Tests.** `UnawaitedCallsTest`, seen to fail without the fix.

`main` had still printed its 100 by then. That error was the worker's alone, since only `main` had the folder. A write into a missing folder now asks whether the caller has it, and is refused if so, and a refusal comes out of `fork` itself.

**Limits.** A file that is removed after the `submit` leaves no time to judge by. That call gives what a late start would have given.

[Appends](12.8-appends.md) and [time budgets](12.8-time-budgets.md) have entries of their own.
