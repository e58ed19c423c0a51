# An item that runs early changes an object behind a JDK wrapper

**Open.** **Found by** a tester (a model) who was set on the fixes of part 3. Commit ca269c89 has it too.

**How it shows.** A `map` read a ticking clock through `withZone`, and its items got the ticks in reverse order.

**Cause.** The marking of what a lambda captured stops at the same trusted types as in [clock-hides-static-change](clock-hides-static-change.md).

**Test.** `KnownProgramBugsTest.itemsChangeAnObjectBehindAClockInOrder`.
