# 19.6 Blocked calls shut their run's other work out

**Found by** a checker, and shown again by a tester. Both were models. [An earlier fix](blocked-tasks-fill-the-window.md) had been set aside.

**How it showed.** 20 calls waited for one lock. A short call of the same run waited 22 s beside idle slots.

**Cause.** Blocked threads count against the run's window. The reserve did not help, since the lock's holder was on a slot.

**Fix** (`BlockedWindow`). After two seconds of that beside idle slots, tasks of other routines begin, and maps that are newer than the blocking get a window. To find such tasks the worker queues ever more, which thieves can take.
The case's short call took 0.9 s. Leaving blocked threads out of the window would have let a worker that is slow to load begin a whole run's calls, which then cannot move.

**Left.** A task of the blocked routine still waits, even if it would need no lock.

**Test.** `BlockedWindowTest`.
