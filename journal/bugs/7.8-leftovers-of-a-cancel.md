# 7.8: a cancelled or refused call left its locks and threads, or failed a stranger

Found by independent testers, which were models, at ca269c89 (`calls/lock-after-cancel`, `cancel-leaves-blocked-call`, `cancel-leaves-threads`, `stray-fails-other-run`, `programs/refusal-retried-for-ever`), and by our own journal (G32, G34).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cancel between `lock` and `unlock` hung the next run. | Nothing looked at a body's locks when it ended. | One that is unwound with a lock in hand spoils its copy of the program. A lock that a sound body leaves has a dead owner, which is a [deadlock](7.7-lock-deadlocks.md). |
| A cancelled call that waited for a future kept its lock. | Only calls on a slot were stopped, and none under a lock. | Blocked calls are stopped at their wait, and any call under a lock. The latter spoils the copy, since what the lock guards may be half made. |
| A parallel stream went on after the cancel. | Only a call's own thread was stopped. | The JDK notes that a body has given work to another thread. If it is abandoned while such threads are busy, its copy is spoiled, and `Orphans` stops that copy's code on any thread. |
| A sound call failed with another run's stray call. | Any body that overlapped three refusals on other threads was blamed. | Only a body that has used threads or a cache is suspect, and it is blamed only after it has run alone. |
| A loop caught a refusal for ever. | A refusal was looked at when the body ended. | Once code is certain to fail, its handlers throw again from the 101st exception on. The first hundred let it clean up. |
| A body waited for ever for a thread that was refused (G32). | The same. | A suspect body is stopped after 1.5 s, since its outcome would not count. |

We did not tie each pool task to its call. That needs a field in every kind of task, and misses work that is passed through a queue.

**Tests.** `LeftoversTest`. Without the fix, seven of its eight tests ran into the limit of 45 s, and the sound call failed with `Main.rate(String, boolean) was called from a parallel stream or another thread`.

**Cost.** A cancel under a lock, or of a call whose threads are busy, reloads the program on that worker and begins its other running calls again. The first used to restart the worker.

**Open.** A cancelled loop in the JDK, in native code, in an initializer or in a method of over 7,000 bytes still restarts its worker (G34), and on another thread than the call's own it goes on.
A cancelled call in `Object.wait` stays there. It holds up others only until the search for deadlocks finds it.
