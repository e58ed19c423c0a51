# An item that runs early changes an object behind a JDK wrapper

**Found by** a tester (a model) who was set on the fixes of part 3. Commit ca269c89 has it too.

**How it shows.** A `map` read a ticking clock through `withZone`, and its items got the ticks in reverse order.

**Cause.** The marking of what a lambda captured stops at the same trusted types as in [clock-hides-static-change](clock-hides-static-change.md).

**Fix.** Clocks are watched like any object. `trusted-jdk.txt` has a new kind of entry, `holder`, for the fields of unwatched types that hold an object of the program's choice: a method handle's bound arguments, a call site's target,
an exception's cause, a channel's stream and a task's work and result. Marking goes through those. A `ClassValue` keeps its values in their classes, so each is marked when it is read, and an item that reads a captured one stops.

**Test.** `HoldersTest.itemsChangeItInOrder` has five holders. Before the fix each printed `[0@2, 1@1, 2@0]` or `[0@2, 1@0, 2@1]`.

**Cost.** A function may no longer change a value in a static `ClassValue` without `@Cache`.

**Later.** A call site's `setTarget` is a write. No static field leads to a resource bundle, so a function is refused if it takes a changeable object from one of the program's own. `GeneratedClassesTest` has both.

**Threads and pools.** Marking a thread's task, or a pool's queue and factory, would refuse every function that gives work to a static pool. So they stay unwatched, and `SharedThreads` closes the ways to them.
A function may not start or run a static thread, or ask a static pool for its queue, its factory or its counts of tasks. A handler of rejected tasks may still use the queue, and is itself watched.
A thread is noted by its id, since the JDK writes to it whenever it parks. Each start of a thread costs a look at a set that is usually empty. `GeneratedClassesTest` has the cases.
All five of its refused cases passed before. Our first try hooked neither `start` nor `run`: the JDK joins two bare `transformingMethodBodies` into one that needs both filters to match.
