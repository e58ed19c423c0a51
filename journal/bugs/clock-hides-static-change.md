# A static `Clock` hides a change that `main` makes

**Found by** a tester (a model) who was set on the fixes of part 4. Commit ca269c89 has it too.

**How it shows.** A static clock wraps a simulated time, which `main` moves between calls. Later calls gave 1970 for 2026, and were saved. A `MethodHandle` that is bound to a map does the same.

**Cause.** The list of the JDK's trusted types says that a `Clock` cannot change, so the barrier does not follow it to the program's object.

**Fix.** It is that of [trial-writes-behind-jdk-holder](trial-writes-behind-jdk-holder.md).

**Test.** `HoldersTest.aFunctionIsRefusedOnceMainHasChangedIt` replaces the test that was expected to fail.
